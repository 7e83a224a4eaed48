-- Takes over the labels under which an earlier release's library kept blocks. See upgrade.py.

local TRIAL = 'upgrade' -- the generation of a swap's writes, and its ticket
local HOLD_ON_MS = 5000 -- by when a swap that has not called `hold_on` is taken for dead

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

local inheriting_era, inheriting_stamp
local swapped_ms -- in a cluster, until `hold_on`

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
    inheriting_era, inheriting_stamp, swapped_ms = era, stamp, clustered and now_ms
    assume_outdated_backups()
  end
  return 0
end

-- Follows `inherit` on a server that stands alone. The arguments are those of `dialled`, the stamp,
-- and what is known of the plain keys. That is a key that shows their label, if their term goes on.
-- Libraries before 0.6 kept no term, so there it is 'sound' or 'doubted'.
function requests.inherit_term(arguments)
  local stamp, known = arguments[6], arguments[7]
  local label = is_plain(known) and read_labels(known, stamp)[0]
  if stamp ~= inheriting_stamp then return 0 end
  if label or known == 'sound' then
    plain_label = label or nil
    note_dial(tonumber(arguments[2]), arguments[3])
    writes_from_ms = 0
  else
    drop_plain_keys()
    doubted_ms, arguments[3] = known == 'doubted' and now_ms, MOVABLE
  end
  return requests.dialled(arguments)
end

-- The arguments are the name and the address of one that the earlier library's `holders` gave.
function requests.inherit_holder(arguments)
  addresses[arguments[2]] = addresses[arguments[2]] or arguments[3]
  return 0
end

-- From 0.5 on, a library may hold slots that are leaving or have left, which no write shows. The
-- swap's transaction has it yield those, and `arguments[2]` gives them back, a line for each as in
-- `take`. The stamp follows. This server has been their holder all along, unless it has been asked
-- to yield them since.
function requests.hold_on(arguments)
  if arguments[3] ~= inheriting_stamp then return 0 end
  swapped_ms = nil
  pcall(check_setup)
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

-- Until then no slot changes hands, or it would go without its label. And a swap that comes second
-- must take nothing from this library.
for _, name in ipairs({'yield', 'take'}) do
  local serve = requests[name]
  requests[name] = function(arguments)
    if arguments[3] == TRIAL then return {{}, {}} end
    read_clock()
    if swapped_ms and math.abs(now_ms - swapped_ms) < HOLD_ON_MS then
      error({err = 'ERR it is being upgraded'})
    end
    return serve(arguments)
  end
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
