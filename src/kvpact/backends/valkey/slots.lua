-- Follows a cluster's hash slots as they come and go, and says in which of them blocks are served.

local AWAIT_MS = 2000 -- for the bequest of a slot that has come, since a write would forfeit it

local myself, owners = nil, {} -- servers' names in the cluster; by slot
local leaving = {} -- the slots that are on their way out
local awaited_ms = {} -- by slot, since when its bequest has been awaited
local barred_until_ms = {} -- by slot: this server has promised not to write there
local slot_written_ms = {} -- by slot, when a write last became complete there
local whole_since_ms -- this server has missed nothing since then
local seen, checked_ms = nil, 0 -- the signs of change at the last check, and its time
local uncounted_calls = 0 -- this library's calls less the server's count of all, at that check
local any_moves = false -- until then, readers need not work out a block's slot
local bequests -- by slot; see bequests.lua
local atomic_migrations, reclaimed = {}, {} -- by name; see reclaim.lua for the second

local function is_in_transit(slot)
  return leaving[slot] or (awaited_ms[slot] and math.abs(now_ms - awaited_ms[slot]) < AWAIT_MS)
end

-- The label that counts for a block. Raises while its slot is in transit.
local function label_of(block)
  if not any_moves then return era end
  local slot = slot_of(block)
  if is_in_transit(slot) then error({err = 'ERR the hash slot is in transit'}) end
  return labels[slot] or era
end

-- Whether the block's slot was another server's at the last check, or in transit.
local function is_elsewhere(block)
  local slot = slot_of(block)
  return owners[slot] ~= myself or is_in_transit(slot)
end

-- A write is about to become complete, which outdates every copy of its block. False if it may not,
-- and then whether another call could admit it at once.
local function admit_write(block)
  if not myself then return true end
  local slot = slot_of(block)
  if now_ms < (barred_until_ms[slot] or 0) then return false, false end
  if not disown_copies(slot) then return false, true end
  slot_written_ms[slot] = now_ms
  return true
end

-- `ranges` reads like '5 7-9'. Other words are passed over.
local function each_range(ranges, act)
  for first, last in string.gmatch(' ' .. ranges, ' (%d+)%-?(%d*)') do
    act(tonumber(first), tonumber(last) or tonumber(first))
  end
end

local function count_all(used, ...)
  local total = 0
  for _, command in ipairs({...}) do total = total + count_calls(used, command) end
  return total
end

function forget_slots(is_first_use, is_inherited)
  forget_labels()
  bequests, whole_since_ms = {}, now_ms
  if not seen then return end
  if is_inherited and seen.sent > 0 then
    end_period(0)
    any_moves = true
  end
  if is_first_use and seen.removals + seen.forgotten == 0 then -- a new server gets slots uncalled
    local uptime_s = match(call('INFO', 'server'), 'uptime_in_seconds:(%d+)')
    whole_since_ms = now_ms - 1000 * math.max(uptime_s - 1, 0)
  end
end

-- Whether an atomic migration is taking slots from this server, or may have without its knowing.
local function is_open_export(migration)
  return migration.operation == 'EXPORT' and migration.state ~= 'success'
    and not reclaimed[migration.name]
end

-- Brings `atomic_migrations` up to date. Returns their states by direction, and the slots of the
-- open exports.
local function read_migrations()
  local jobs, ranges = redis.pcall('CLUSTER', 'GETSLOTMIGRATIONS'), {}
  local states = {IMPORT = '', EXPORT = ''}
  -- Before Valkey 9 there is neither the command nor such a migration.
  if jobs.err and not find(string.lower(jobs.err), 'unknown', 1, true) then error(jobs) end
  atomic_migrations = {}
  for _, job in ipairs(jobs) do
    local fields = {}
    for i = 1, #job, 2 do fields[job[i]] = job[i + 1] end
    atomic_migrations[fields.name] = fields
    states[fields.operation] = states[fields.operation] .. fields.name .. fields.state
    if is_open_export(fields) then ranges[#ranges + 1] = fields.slot_ranges end
  end
  return states, table.concat(ranges, ' ')
end

-- Brings `owners` and `leaving` up to date. Returns the slots that have left, those that have come,
-- and those that were leaving and have stayed.
local function read_layout(exports)
  local lost, gained, stayed, was_leaving = {}, {}, {}, leaving
  local nodes = call('CLUSTER', 'NODES')
  myself, leaving = match(nodes, '(%x+) %S+ myself'), {}
  for name, ranges in string.gmatch(nodes, '(%x+) [^\n]* %a*connected([^\n]*)') do
    each_range(ranges, function(first, last)
      for slot = first, last do
        if owners[slot] ~= name then
          if owners[slot] == myself then lost[#lost + 1] = slot end
          if name == myself then gained[#gained + 1] = slot end
          owners[slot] = name
        end
      end
    end)
    for slot in string.gmatch(ranges, '%[(%d+)%->') do leaving[tonumber(slot)] = true end
  end
  each_range(exports, function(first, last)
    for slot = first, last do leaving[slot] = true end
  end)
  for slot in pairs(was_leaving) do
    if owners[slot] == myself and not leaving[slot] then stayed[#stayed + 1] = slot end
  end
  any_moves = any_moves or next(leaving) ~= nil
  return lost, gained, stayed
end

local function is_served(slot)
  return owners[slot] == myself and not leaving[slot]
end

-- Any number of things may have happened since the last check. The signs say only of which kinds.
local function judge_changes(signs, exports, counts_were_reset)
  local lost, gained, stayed = read_layout(exports)
  if not (seen and era) then return end
  local sent = signs.sent ~= seen.sent
  -- A slot that comes back raises the epoch. Keys outlive the deletion of their slot by hand.
  local may_have_returned = signs.epoch ~= seen.epoch and (sent or #gained == 0)
  local by_hand = signs.additions ~= seen.additions or signs.removals ~= seen.removals
  if counts_were_reset or may_have_returned or by_hand then
    era = nil
    return
  end
  if signs.forgotten ~= seen.forgotten then whole_since_ms = now_ms end -- for want of a witness
  if sent then end_period(checked_ms) end

  local fresh = new_label()
  for _, slot in ipairs(lost) do
    local since_ms = copied_after_ms(slot) or checked_ms
    bequests[slot] = {heir = owners[slot], label = labels[slot] or era, since_ms = since_ms}
    set_label(slot, fresh)
  end
  for _, slot in ipairs(gained) do
    bequests[slot], awaited_ms[slot] = nil, now_ms
    set_label(slot, fresh)
  end
  for _, slot in ipairs(stayed) do set_label(slot, fresh) end
  -- A slot may have been away unseen and been written there, and now an old copy may have come.
  local received = signs.received ~= seen.received or signs.imports ~= seen.imports
  if received and period ~= first_period then
    for slot = 0, 16383 do
      if is_served(slot) and copied_after_ms(slot) then set_label(slot, fresh) end
    end
  end
  any_moves = any_moves or sent or #lost + #gained > 0
end

function follow_slots(look_anyway)
  local migrations, exports = read_migrations()
  local info = call('CLUSTER', 'INFO')
  if not find(info, 'cluster_state:ok', 1, true) then
    error({err = 'ERR the cluster is starting, or is down as this server sees it'})
  end
  if not seen then call('CLUSTER', 'GETKEYSINSLOT', 0, 0) end -- a user who may not is told now
  local used = call('INFO', 'commandstats')
  local signs = {
    epoch = match(info, 'cluster_my_epoch:(%d+)'),
    additions = count_calls(used, 'cluster|addslots') .. ' '
      .. count_calls(used, 'cluster|addslotsrange'),
    removals = count_all(used, 'cluster|delslots', 'cluster|delslotsrange', 'cluster|flushslots'),
    forgotten = count_calls(used, 'cluster|forget'),
    orders = count_calls(used, 'cluster|setslot'),
    sent = count_all(used, 'migrate', 'cluster|migrateslots'),
    received = count_calls(used, 'restore-asking'),
    imports = migrations.IMPORT,
    exports = migrations.EXPORT,
  }
  -- After CONFIG RESETSTAT those counts may climb back to what they were. This one falls behind.
  local uncounted = calls - count_calls(used, 'fcall')
  local counts_were_reset = uncounted > uncounted_calls
  local changed = look_anyway or counts_were_reset or not seen
  for sign, value in pairs(seen or {}) do changed = changed or signs[sign] ~= value end
  if changed then
    judge_changes(signs, exports, counts_were_reset)
    slot_history = signs.epoch .. string.gsub(' ' .. signs.additions, ' 0', ' ')
  end
  seen, checked_ms, uncounted_calls = signs, now_ms, uncounted
end
