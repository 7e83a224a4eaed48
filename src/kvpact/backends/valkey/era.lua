-- A server's era: a stretch of time in which it has missed no write to its blocks.
--
-- The labels under which blocks count (see labels.lua) last no longer than the era. So ending it
-- empties the server as far as kvpact is concerned, at once and for every reader. It ends at a
-- restart, at a promotion, when keys are restored by hand, and when an executor reports that
-- another server has answered in this one's place.
--
-- The era lives in this library's variables, since Valkey could evict a key. Losing the variables
-- starts a new era, which is safe.

local call, find, match, sub = redis.call, string.find, string.match, string.sub

local STAMP = 16 -- characters

local era -- nil once it has ended, until the next call starts another
local era_began_ms
local era_dates -- when it began by other clocks than the server's, by their names
local has_stepped_back = false -- the clock, since term.lua last looked
local eras = 0 -- since the library was loaded
local now_ms = 0 -- as of the last `read_clock`
local clustered

local seen_replid, had_backlog -- what the last check found
local replicating = false -- true from the first sign of a replica until its backlog is gone
local harmless_second_id -- one that a restart from a file has left
local past_syncs, past_turns = 0, 0 -- the commands that are known to have left no replica behind

local function refuse(reason)
  error({err = 'REFUSED ' .. reason})
end

local function read_clock()
  local clock, before_ms = call('TIME'), now_ms
  now_ms = clock[1] * 1000 + math.floor(clock[2] / 1000)
  if now_ms < before_ms then era_began_ms, has_stepped_back = -math.huge, true end -- no age is known
  return clock
end

-- `outcome` is 'rejected' or 'failed', to count only such calls.
local function count_calls(used, command, outcome)
  local _, at = find(used, '_' .. command .. ':calls=', 1, true)
  local pattern = outcome and outcome .. '_calls=(%d+)' or '^%d+'
  return at and tonumber(match(used, pattern, at + 1)) or 0
end

local uncounted_calls = 0 -- this library's calls less the server's count of all, at the last check

-- Whether CONFIG RESETSTAT has run, after which counts may climb back to what they were. The count
-- of FCALL then falls behind, unless other programs make up for it. So this also leaves a mark
-- among the counts: one rejected TIME.
local function were_counts_reset(used)
  local before, is_marked = uncounted_calls, count_calls(used, 'time', 'rejected') > 0
  uncounted_calls = calls - count_calls(used, 'fcall')
  if not is_marked then redis.pcall('TIME', 'mark') end
  return not is_marked or uncounted_calls > before
end

local function count_replications(used)
  local turns = count_calls(used, 'replicaof') + count_calls(used, 'slaveof')
  return count_calls(used, 'psync'), turns + count_calls(used, 'cluster|replicate')
end

-- The backlog outlasts a replica's link, so a primary that is cut off still knows of it. But a
-- backup over SYNC also leaves a backlog and changes the replication id, and so does a restart from
-- a file. The commands that the server has run tell these apart. The id changes again when a backlog
-- is freed. In a cluster, a replica is gone once the cluster no longer lists it.
local function check_replication(info, used)
  local replid = match(info, 'master_replid:(%x+)')
  local backlog = find(info, 'repl_backlog_active:1', 1, true)
  local primary = find(info, 'role:master', 1, true)
  if replid == seen_replid and primary and not backlog and not replicating then return end

  local syncs, turns = count_replications(used)
  -- A promotion makes the old id the second. A REPLICAOF that changes nothing leaves no sign.
  local second_id = match(info, 'master_replid2:(%x+)')
  local has_second_id = find(second_id, '[^0]')
  local has_turned = turns ~= 0 and turns ~= past_turns
  if not has_turned then harmless_second_id = second_id end
  local replicated = (syncs ~= 0 and syncs ~= past_syncs)
    or (has_turned and has_second_id and second_id ~= harmless_second_id)
  local has_replica = find(info, ',port=[1-9]') -- a backup's client names no port
  local may_have_replica = backlog
  if backlog and clustered and (replicated or replicating) then
    may_have_replica = find(call('CLUSTER', 'NODES'), '[ ,]slave[ ,]')
  end
  if not primary or has_replica or (may_have_replica and replicated) then
    replicating = true
  elseif not may_have_replica then
    replicating, past_syncs, past_turns = false, syncs, turns
  end
  local backlog_was_freed = had_backlog and not backlog and not has_second_id
  local is_harmless = not replicated and (count_calls(used, 'sync') > 0 or backlog_was_freed)
  -- A replica of a cluster's primary can take no write until the primary has yielded its slots.
  local has_stayed_primary = clustered and primary and not has_second_id
  if (replicating or (replid ~= seen_replid and not is_harmless)) and not has_stayed_primary then
    era = nil
  end
  seen_replid, had_backlog = replid, backlog
  if replicating then
    refuse('it is, has or recently had a replica, and after a failover the old primary could '
      .. 'serve replaced blocks; use servers without replicas, and restart any that had one')
  end
end

local check_restores, forget_backups -- see restores.lua
local follow_term -- see term.lua
local follow_slots, forget_slots -- see slots.lua and handover.lua

local function begin_era(clock)
  era = sub(redis.sha1hex(table.concat({seen_replid, clock[1], clock[2], eras}, ' ')), 1, STAMP)
  era_began_ms, era_dates, eras = now_ms, {}, eras + 1
  forget_backups()
  forget_slots()
end

-- Raises if the server is unsafe. Otherwise `era` and `now_ms` are up to date afterwards.
local function check_setup(look_anyway)
  local info, used = call('INFO', 'replication', 'cluster'), call('INFO', 'commandstats')
  clustered = find(info, 'cluster_enabled:1', 1, true)
  check_replication(info, used)
  local clock, was_reset = read_clock(), were_counts_reset(used)
  check_restores(used, was_reset)
  if clustered then follow_slots(used, was_reset, look_anyway) end
  if not era then begin_era(clock) end
  if not clustered then follow_term() end
end

-- The calls that the library serves. Each takes the call's arguments, of which the first names it.
local requests = {}

-- The longest that the era has lasted by any clock. The server's may have been put back unseen, so
-- from `arguments[3]` on an executor gives the names and the readings of its own.
local function era_age_ms(arguments)
  local own_ms = now_ms - era_began_ms
  local longest_ms = own_ms
  for at = 3, #arguments, 2 do
    local name, reading_ms = arguments[at], tonumber(arguments[at + 1])
    era_dates[name] = era_dates[name] or reading_ms - own_ms
    longest_ms = math.max(longest_ms, reading_ms - era_dates[name])
  end
  return longest_ms
end

-- `arguments[2]`, if a number, is how many milliseconds ago another server answered for this one's
-- blocks. An era that began since then has missed nothing: so a restart loses no block twice, and
-- of the many executors that report one move only the first has any effect. Answers 1 if it had.
function requests.check(arguments)
  check_setup()
  if era_age_ms(arguments) <= (tonumber(arguments[2] or '') or math.huge) then return 0 end
  era = nil
  check_setup()
  era_age_ms(arguments)
  return 1
end
