-- In which of a cluster's hash slots this server serves blocks.
--
-- The library runs only when called, so between two calls a slot may have left, been written
-- elsewhere and come back, or old copies of its keys may have arrived. Every way to do that leaves a
-- sign on this server, and any sign ends the era. Blocks that arrive name another era anyway.
--
-- That leaves two servers that serve one slot at once. A migration's target takes over before its
-- source hears of it, so a source serves no slot that is on its way out. This goes on after an
-- atomic migration has failed, until its target has conceded: see reclaim.py.

local SIGNS = { -- the commands by which slots or keys change hands
  'cluster|setslot', 'cluster|migrateslots', 'cluster|addslots', 'cluster|addslotsrange',
  'cluster|delslots', 'cluster|delslotsrange', 'cluster|flushslots', 'migrate', 'restore-asking',
}

local ENDED = {success = true, failed = true, cancelled = true} -- states of an atomic migration

local served -- true by slot; nil on a server that stands alone
local any_leaving = false -- until one is, Valkey itself refuses every slot that is not served
local migrations, reclaimed = {}, {} -- atomic ones, by name
local seen_signs
local seen_states, seen_starts, any_running -- of those migrations
local uncounted_calls = 0 -- this library's calls less the server's count of all, at the last check

local CRC = {}
for byte = 0, 255 do
  local crc = byte * 256
  for _ = 1, 8 do crc = crc < 32768 and crc * 2 or bit.bxor(crc * 2, 0x11021) end
  CRC[byte] = crc
end

local last_block, last_slot

local function slot_of(block)
  if not served then return 0 end
  if block ~= last_block then
    local tag, crc, xor = match(block, '{(.-)}'), 0, bit.bxor
    for i = 1, #tag do
      crc = xor(crc % 256 * 256, CRC[xor((crc - crc % 256) / 256, string.byte(tag, i))])
    end
    last_block, last_slot = block, crc % 16384
  end
  return last_slot
end

local function is_elsewhere(block)
  return served and not served[slot_of(block)]
end

-- What the block's state must start with in order to count. Raises while its slot is leaving.
local function label_of(block)
  if any_leaving and is_elsewhere(block) then error({err = 'ERR the hash slot is leaving'}) end
  return next(inherited_labels) and inherited_labels[slot_of(block)] or era
end

-- Whether an atomic migration is taking slots from this server, or may have without its knowing.
local function is_open_export(migration)
  return migration.operation == 'EXPORT' and migration.state ~= 'success'
    and not reclaimed[migration.name]
end

-- Brings `migrations` up to date, and returns their names and states as one string.
local function read_migrations()
  local jobs, states = redis.pcall('CLUSTER', 'GETSLOTMIGRATIONS'), {}
  -- Before Valkey 9 there is neither the command nor such a migration.
  if jobs.err and not find(string.lower(jobs.err), 'unknown', 1, true) then error(jobs) end
  migrations, any_running = {}, false
  for i, job in ipairs(jobs) do
    local fields = {}
    for at = 1, #job, 2 do fields[job[at]] = job[at + 1] end
    migrations[fields.name], states[i] = fields, fields.name .. fields.state
    any_running = any_running or not ENDED[fields.state]
  end
  return table.concat(states)
end

local function read_served()
  local own = match(call('CLUSTER', 'NODES'), ' myself[^\n]* %a*connected([^\n]*)')
  served, any_leaving = {}, false
  local function mark(ranges, is_served) -- `ranges` reads like ' 5 7-9'
    for first, last in string.gmatch(ranges, ' (%d+)%-?(%d*)') do
      for slot = tonumber(first), tonumber(last) or tonumber(first) do served[slot] = is_served end
      any_leaving = any_leaving or not is_served
    end
  end
  mark(own, true)
  for slot in string.gmatch(own, '%[(%d+)%->') do mark(' ' .. slot, false) end
  for _, migration in pairs(migrations) do
    if is_open_export(migration) then mark(' ' .. migration.slot_ranges, false) end
  end
end

function follow_slots(look_anyway)
  local info = call('CLUSTER', 'INFO')
  if not find(info, 'cluster_state:ok', 1, true) then
    error({err = 'ERR the cluster is starting, or is down as this server sees it'})
  end
  local used = call('INFO', 'commandstats')
  local signs = {match(info, 'cluster_my_epoch:(%d+)')}
  for _, command in ipairs(SIGNS) do signs[#signs + 1] = count_calls(used, command) end
  signs = table.concat(signs, ' ')
  -- After CONFIG RESETSTAT those counts may climb back to what they were. This one falls behind.
  local uncounted = calls - count_calls(used, 'fcall')
  if signs ~= seen_signs or uncounted > uncounted_calls then era = nil end
  -- The log keeps 1,000 ended migrations, which take milliseconds to read. A new one shows as a
  -- MIGRATESLOTS on its source, and as a SYNCSLOTS on its target.
  local starts = count_calls(used, 'cluster|syncslots')
  if look_anyway or not era or any_running or starts ~= seen_starts then
    local states = read_migrations()
    if states ~= seen_states then era = nil end
    seen_states, seen_starts = states, starts
  end
  if look_anyway or not era then read_served() end
  seen_signs, uncounted_calls = signs, uncounted
end

-- Answers the name, the target and the slots of each export that waits for its target to concede.
function requests.failed_exports()
  check_setup()
  local answer = {}
  for name, export in pairs(migrations) do
    if is_open_export(export) and (export.state == 'failed' or export.state == 'cancelled') then
      answer[#answer + 1] = {name, export.target_node, export.slot_ranges}
    end
  end
  return answer
end

-- Answers the state of migration `arguments[2]`, or '' if this server does not list it.
function requests.migration_state(arguments)
  check_setup()
  return migrations[arguments[2]] and migrations[arguments[2]].state or ''
end

-- The target of migration `arguments[2]` has conceded. The era ended when the export was first
-- seen, and its slots have taken no write since, so they start empty.
function requests.reclaim(arguments)
  reclaimed[arguments[2]] = true
  check_setup(true)
  return 0
end
