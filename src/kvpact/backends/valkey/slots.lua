-- What Valkey says of this server's hash slots: which it owns, and whether keys have been copied.
--
-- Safety does not rest on ownership, which two servers can claim at once: see handover.lua.

local ORDERS = { -- the commands by which slots change hands
  'cluster|setslot', 'cluster|addslots', 'cluster|addslotsrange',
  'cluster|delslots', 'cluster|delslotsrange', 'cluster|flushslots',
}
local COPIES = {'migrate', 'cluster|migrateslots', 'dump', 'psync'} -- and those that copy keys

local ENDED = {success = true, failed = true, cancelled = true} -- states of an atomic migration

local owned = {} -- true by slot, unless it is on its way out
local own_epoch
local down_at_call -- the latest that found the cluster down
local seen_orders, seen_copies, seen_starts
local seen_states, any_running, exporting -- of atomic migrations; the last reads like ' 5 7-9'

local function is_elsewhere(block)
  local slot = slot_of(block)
  if cancels.changing_call == calls and cancels.hold_up(slot) then return true end
  return clustered and not (owned[slot] and labels[slot])
end

-- What the block's state must start with in order to count. Raises if its slot is not served here.
local function label_of(block)
  if is_elsewhere(block) then error({err = 'ERR the hash slot is elsewhere'}) end
  return plain_label and is_plain(block) and plain_label or labels[slot_of(block)] or era
end

-- Returns their names and states as one string.
local function read_migrations()
  local jobs, states, ranges = redis.pcall('CLUSTER', 'GETSLOTMIGRATIONS'), {}, {''}
  -- Before Valkey 9 there is neither the command nor such a migration.
  if jobs.err and not find(string.lower(jobs.err), 'unknown', 1, true) then error(jobs) end
  local unsuccessful = {}
  any_running = false
  for i, job in ipairs(jobs) do
    local fields = {}
    for at = 1, #job, 2 do fields[job[at]] = job[at + 1] end
    states[i] = fields.name .. fields.state
    if not ENDED[fields.state] then
      any_running = true
      if fields.operation == 'EXPORT' then ranges[#ranges + 1] = fields.slot_ranges end
    elseif fields.operation == 'EXPORT' and fields.state ~= 'success' then
      unsuccessful[#unsuccessful + 1] = fields
    end
  end
  cancels.note(unsuccessful)
  exporting = table.concat(ranges, ' ')
  return table.concat(states)
end

local function read_owned()
  local nodes = call('CLUSTER', 'NODES')
  local own = match(nodes, ' myself[^\n]* %a*connected([^\n]*)')
  note_addresses(nodes)
  owned = {}
  local function mark(ranges, is_owned) -- `ranges` reads like ' 5 7-9'
    for first, last in string.gmatch(ranges, ' (%d+)%-?(%d*)') do
      for slot = tonumber(first), tonumber(last) or tonumber(first) do owned[slot] = is_owned end
    end
  end
  mark(own, true)
  for slot in string.gmatch(own, '%[(%d+)%->') do owned[tonumber(slot)] = nil end
  mark(exporting, nil) -- an export copies all the time, so no label would stay uncopied
end

-- Answers 1 if the user may change the server's settings. Trying it would fill the log of denials.
function requests.may_configure()
  local may = redis.acl_check_cmd
  local exists, may_read = pcall(may, 'CONFIG', 'GET', 'name') -- a renamed command raises
  return exists and may_read and may('CONFIG', 'SET', 'name', 'value') and 1 or 0
end

local function count_each(used, commands)
  local counts = {}
  for i, command in ipairs(commands) do counts[i] = count_calls(used, command) end
  return table.concat(counts, ' ')
end

function follow_slots(used, was_reset, look_anyway)
  if was_reset then seen_orders, seen_copies, seen_starts, seen_files = nil, nil, nil, nil end
  local info = call('CLUSTER', 'INFO')
  if not find(info, 'cluster_state:ok', 1, true) then
    down_at_call = calls
    error({err = 'ERR the cluster is starting, or is down as this server sees it'})
  end
  if not seen_orders then call('CLUSTER', 'GETKEYSINSLOT', 0, 0) end -- tells a user who may not
  own_epoch = tonumber(match(info, 'cluster_my_epoch:(%d+)'))
  local orders, copies = own_epoch .. ' ' .. count_each(used, ORDERS), count_each(used, COPIES)
  -- The log keeps 1,000 ended migrations, which take milliseconds to read. A new one shows as a
  -- MIGRATESLOTS on its source, and as a SYNCSLOTS on its target.
  local starts, states = count_calls(used, 'cluster|syncslots'), seen_states
  if any_running or starts ~= seen_starts or copies ~= seen_copies then
    states = read_migrations()
  end
  if copies ~= seen_copies or states ~= seen_states then uncopied = {} end
  if look_anyway or orders ~= seen_orders or states ~= seen_states then read_owned() end
  seen_orders, seen_copies, seen_starts, seen_states = orders, copies, starts, states
end
