-- Which blocks count in each hash slot of a cluster, as slots come and go.
--
-- A migration moves a slot's keys whether they count or not, and only their last server knows
-- which did. So when a slot leaves, its server keeps a bequest: the eras that counted in it.
-- Executors carry that to the slot's heir. Without it the slot starts empty there, which is safe.

local BEQUEST_LIFE_MS = 3600 * 1000
local MAX_ERAS = 16 -- in a slot; each move adds one

local myself, owners = nil, {} -- servers' names in the cluster; by slot
local leaving = {} -- for each slot on its way out, when it last was not
local seen, checked_ms = nil, 0 -- the signs of change at the last check, and its time

-- These begin again with the era.
local eras -- by slot, where not just `era`: names with spaces between. New writes take the first
local lost_ms, bequests -- by slot; by number
local whole_since_ms -- this server has missed nothing since then
local keys_strayed -- old copies of some blocks may lie on another server
local serial = 0
local any_moves = false -- until then, no block's slot need be worked out

local CRC = {}
for byte = 0, 255 do
  local crc = byte * 256
  for _ = 1, 8 do crc = crc < 32768 and crc * 2 or bit.bxor(crc * 2, 0x11021) end
  CRC[byte] = crc
end

local function slot_of(block)
  local tag, crc, xor = match(block, '{(.-)}'), 0, bit.bxor
  for i = 1, #tag do
    crc = xor(crc % 256 * 256, CRC[xor((crc - crc % 256) / 256, string.byte(tag, i))])
  end
  return crc % 16384
end

-- The eras that count for a block. Raises while its slot is leaving, and so is in two places.
local function eras_of(block)
  if not any_moves then return era end
  local slot = slot_of(block)
  if leaving[slot] then error({err = 'ERR the hash slot is leaving'}) end
  return eras[slot] or era
end

-- `ranges` reads like '5 7-9'. Other words are passed over.
local function each_range(ranges, act)
  for first, last in string.gmatch(' ' .. ranges, ' (%d+)%-?(%d*)') do
    act(tonumber(first), tonumber(last) or tonumber(first))
  end
end

local function count_all(used, ...)
  local total = 0
  for _, command in ipairs({...}) do total = total + count_calls(used, 'cluster|' .. command) end
  return total
end

function forget_slots(is_first_use)
  eras, lost_ms, bequests, whole_since_ms, keys_strayed = {}, {}, {}, now_ms, false
  if is_first_use and seen and seen.removals == 0 then -- a new server gets slots before any call
    local uptime_s = match(call('INFO', 'server'), 'uptime_in_seconds:(%d+)')
    whole_since_ms = now_ms - 1000 * math.max(uptime_s - 1, 0)
  end
end

-- The states of the atomic migrations, and the slots that unfinished ones are taking away.
local function read_migrations()
  local jobs, states, ranges = redis.pcall('CLUSTER', 'GETSLOTMIGRATIONS'), {}, {}
  -- Before Valkey 9 there is neither the command nor such a migration.
  if jobs.err and not find(string.lower(jobs.err), 'unknown', 1, true) then error(jobs) end
  for _, job in ipairs(jobs) do
    local fields = {}
    for i = 1, #job, 2 do fields[job[i]] = job[i + 1] end
    states[#states + 1] = fields.name .. fields.state
    if fields.operation == 'EXPORT' and fields.state ~= 'success' then
      if fields.state == 'failed' or fields.state == 'cancelled' then
        refuse('it failed to hand hash slots over, so two servers may serve one block; restart it')
      end
      ranges[#ranges + 1] = fields.slot_ranges
    end
  end
  return table.concat(states), table.concat(ranges, ' ')
end

-- Brings `owners` and `leaving` up to date. Returns the slots that have left, whether any came, and
-- how many calls of CLUSTER SETSLOT the changes account for.
local function read_layout(exports)
  local lost, gained, orders, was_leaving = {}, false, 0, leaving
  local nodes = call('CLUSTER', 'NODES')
  myself, leaving = match(nodes, '(%x+) %S+ myself'), {}
  local function leaves(slot) leaving[slot], any_moves = was_leaving[slot] or checked_ms, true end
  for name, ranges in string.gmatch(nodes, '(%x+) [^\n]* %a*connected([^\n]*)') do
    each_range(ranges, function(first, last)
      for slot = first, last do
        if owners[slot] ~= name then
          if owners[slot] == myself then lost[slot] = was_leaving[slot] or checked_ms end
          orders = orders + (lost[slot] and not was_leaving[slot] and 2 or 1)
          owners[slot], gained = name, gained or name == myself
        end
      end
    end)
    for slot in string.gmatch(ranges, '%[(%d+)%->') do leaves(tonumber(slot)) end
  end
  for slot in pairs(leaving) do orders = orders + (was_leaving[slot] and 0 or 1) end
  each_range(exports, function(first, last)
    for slot = first, last do leaves(slot) end
  end)
  for slot in pairs(was_leaving) do
    if owners[slot] == myself and not leaving[slot] then lost[slot], orders = false, orders + 1 end
  end
  return lost, gained, orders
end

-- `lost` has when each slot was last served here, or false if its migration was abandoned. Either
-- way its keys may change elsewhere, so none counts here again unless it is bequeathed back.
local function bequeath(lost)
  serial = serial + 1
  local fresh, alike = sub(redis.sha1hex(era .. serial), 1, STAMP), {}
  for slot, since_ms in pairs(lost) do
    if since_ms and not keys_strayed then
      local names = eras[slot] or era
      local kind = owners[slot] .. names .. since_ms
      if not alike[kind] then
        serial = serial + 1
        alike[kind] = {heir = owners[slot], names = names, since_ms = since_ms}
        bequests[serial] = alike[kind]
      end
      table.insert(alike[kind], slot)
    end
    eras[slot], lost_ms[slot], any_moves = fresh, now_ms, true
  end
end

-- Any number of things may have happened since the last check. Whatever the layout cannot account
-- for ends the era, or stops the bequests.
local function judge_changes(signs, exports)
  local lost, gained, orders = read_layout(exports)
  if not (seen and era) then return end
  local by_key = signs.migrates ~= seen.migrates
  local gave = by_key or signs.exports ~= seen.exports
  -- A slot that comes back raises the epoch. Keys outlive the deletion of their slot by hand.
  local may_have_returned = signs.epoch ~= seen.epoch and (gave or not gained)
  if may_have_returned or signs.additions ~= seen.additions or signs.removals ~= seen.removals then
    era = nil
    return
  end
  -- One order may come late, since gossip can be quicker. An abandoned migration takes two.
  local unexplained = signs.orders - seen.orders > orders + 1 or not (next(lost) or next(leaving))
  keys_strayed = keys_strayed or (by_key and unexplained)
  bequeath(lost)
end

function follow_slots(look_anyway)
  local migrations, exports = read_migrations()
  local info = call('CLUSTER', 'INFO')
  if not find(info, 'cluster_state:ok', 1, true) then
    error({err = 'ERR the cluster is starting, or is down as this server sees it'})
  end
  local used = call('INFO', 'commandstats')
  local signs = {
    epoch = match(info, 'cluster_my_epoch:(%d+)'),
    additions = count_all(used, 'addslots') .. ' ' .. count_all(used, 'addslotsrange'),
    removals = count_all(used, 'delslots', 'delslotsrange', 'flushslots'),
    orders = count_all(used, 'setslot'),
    migrates = count_calls(used, 'migrate'),
    exports = count_all(used, 'migrateslots'),
    migrations = migrations,
  }
  local changed = look_anyway or not seen
  for sign, value in pairs(seen or {}) do changed = changed or signs[sign] ~= value end
  if changed then
    judge_changes(signs, exports)
    slot_history = signs.epoch .. string.gsub(' ' .. signs.additions, ' 0', ' ')
  end
  seen, checked_ms = signs, now_ms
end

-- Whether the block's slot was another server's at the last check, or on its way to one.
local function is_elsewhere(block)
  local slot = slot_of(block)
  return owners[slot] ~= myself or leaving[slot] ~= nil
end

-- Answers the bequests that no heir has taken. Each is its number, and the arguments for `inherit`.
-- Any arguments are the numbers of those that have been taken.
function requests.bequests(arguments)
  check_setup(next(leaving) ~= nil) -- its departure may be known by gossip alone
  for i = 2, #arguments do bequests[tonumber(arguments[i])] = nil end
  local answer = {}
  for number, bequest in pairs(bequests) do
    local age_ms, slots = math.abs(now_ms - bequest.since_ms), table.concat(bequest, ' ')
    bequest.asked_ms = bequest.asked_ms or now_ms
    if now_ms - bequest.asked_ms > BEQUEST_LIFE_MS then bequests[number] = nil end
    answer[#answer + 1] = {number, bequest.heir, age_ms, bequest.names, slots}
  end
  return answer
end

-- The arguments are the heir's name, how many milliseconds ago the slots were last served by their
-- old server, their eras there, and the slots. They count here only if this server has missed
-- nothing since. Answers 0 if some slot has yet to arrive.
function requests.inherit(arguments)
  check_setup()
  if myself ~= arguments[2] then return 0 end
  local since_ms, names, taken = now_ms - arguments[3], arguments[4], 1
  if whole_since_ms > since_ms then return 1 end
  each_range(arguments[5], function(slot)
    local own = eras[slot] or era
    if (lost_ms[slot] or 0) > since_ms or find(own, sub(names, 1, STAMP), 1, true) then return end
    if owners[slot] == myself then
      eras[slot], any_moves = sub(own .. ' ' .. names, 1, MAX_ERAS * (STAMP + 1) - 1), true
    else
      taken = 0
    end
  end)
  return taken
end
