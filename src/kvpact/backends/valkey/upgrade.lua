-- Takes over the labels under which an earlier release's library kept blocks. See upgrade.py.

-- By slot, the labels of the keys on which an earlier library has just begun write `stamp`.
local function read_labels(keys, stamp)
  local found = {}
  for block in string.gmatch(keys or '', '%S+') do
    local state = redis.pcall('HGET', block, 'state')
    if type(state) == 'string' then found[slot_of(block)] = sub(state, 1, STAMP) end
    redis.pcall('DEL', block, block .. stamp) -- fails if the slot has just left
  end
  return found
end

local function has_begun_any(keys)
  for block in string.gmatch(keys, '%S+') do
    if redis.pcall('HEXISTS', block, 'state') == 1 then return true end
  end
end

local inheriting_era

-- The arguments are that stamp, and the keys that show the latest library's labels. If an older one
-- stood beside it, two more lists show its labels before and after it was told to end any era but a
-- brand new one. Where those differ it was in use, and may have known of a write that the other
-- missed: so there the two must agree.
function requests.inherit(arguments)
  local is_first = calls == 1 -- or else this library began those writes itself
  if is_first and has_begun_any(arguments[3]) then -- so it knew these to have left no replica
    past_syncs, past_turns = count_replications(call('INFO', 'commandstats'))
  end
  check_setup()
  local stamp = arguments[2]
  local latest, older = read_labels(arguments[3], stamp), read_labels(arguments[4], stamp)
  local afterwards = read_labels(arguments[5], stamp)
  for slot, label in pairs(is_first and latest or {}) do
    local is_unused = older[slot] and older[slot] == afterwards[slot]
    if not arguments[4] or is_unused or older[slot] == label then
      labels[slot], unconfirmed[slot] = label, true
    end
  end
  if is_first then -- those blocks may be as old as the process
    era_began_ms = now_ms - 1000 * (match(call('INFO', 'server'), 'uptime_in_seconds:(%d+)') + 1)
    inheriting_era = era
    assume_outdated_backups()
    note_dial(now_ms, false) -- so that the earlier release's replicas go on writing
  end
  return 0
end

-- 0.5 may hold slots that are leaving or have left, which no write shows. The swap's transaction has
-- it yield those, and `arguments[2]` gives them back, a line for each as in `take`. This server has
-- been their holder all along, unless it has been asked to yield them since.
function requests.hold_on(arguments)
  check_setup()
  for word, label, verdicts in string.gmatch(arguments[2], '(%d+) (%x+)([^\n]*)') do
    local slot = tonumber(word)
    if era == inheriting_era and not turns[slot] and not labels[slot] then
      labels[slot], unconfirmed[slot] = label, true
      for step, block, stamp in string.gmatch(verdicts, '(%S+) (%S+) (%S+)') do
        defer(slot, step, block, stamp)
      end
    end
  end
  return 0
end

-- A swap that comes second must take nothing from this library.
requests['kvpact_2915002dbdd1 yield'] = function(arguments)
  return arguments[3] == 'upgrade' and {{}, {}} or requests.yield(arguments)
end

-- Replicas of every earlier release ask this. No export needs their help any more.
function requests.failed_exports() return {} end

-- Replicas of 0.2 must get through their opening questions, or they could not report a move.
requests['kvpact_d9457a2ce3ec bequests'] = function() return {0} end

-- They expect the server's load and capacity after the fourth number.
requests['kvpact_d9457a2ce3ec walk'] = function(arguments)
  local answer = requests.walk(arguments)
  for _ = 1, #answer > 1 and 2 or 0 do table.insert(answer, 5, 0) end
  return answer
end
