-- An atomic migration that is cancelled, or fails, just as its target takes over leaves a hash slot
-- with two owners until gossip arrives. Valkey then drops what the source took meanwhile, although
-- it has acknowledged that. So the source completes and publishes nothing there for a moment.

local GOSSIP_MS = 3000 -- Valkey dates the end of a migration by the second, so this is at least 2 s

local clustered
local orders_seen, any_running = nil, false
local unsure, unsure_until_ms = {}, 0 -- until when, by hash slot and for the last of them

local function read_exports()
  local jobs = redis.pcall('CLUSTER', 'GETSLOTMIGRATIONS')
  -- Before Valkey 9 there is neither the command nor such a migration.
  if jobs.err and not find(string.lower(jobs.err), 'unknown', 1, true) then error(jobs) end
  unsure, any_running = {}, false
  for _, job in ipairs(jobs) do
    local fields = {}
    for at = 1, #job, 2 do fields[job[at]] = job[at + 1] end
    local has_failed = fields.state == 'failed' or fields.state == 'cancelled'
    local until_ms = 1000 * fields.last_update_time + GOSSIP_MS
    if fields.operation == 'EXPORT' and not has_failed then
      any_running = any_running or fields.state ~= 'success'
    elseif fields.operation == 'EXPORT' and now_ms < until_ms then
      unsure_until_ms = math.max(until_ms, unsure_until_ms)
      for first, last in string.gmatch(fields.slot_ranges, '(%d+)%-?(%d*)') do
        for slot = tonumber(first), tonumber(last) or tonumber(first) do
          unsure[slot] = math.max(until_ms, unsure[slot] or 0)
        end
      end
    end
  end
end

-- Valkey lists 1,000 ended migrations, which take milliseconds to read. So they are read only after
-- an order for a new one, and until that has ended.
local function follow_exports()
  if clustered == nil then
    clustered = find(call('INFO', 'cluster'), 'cluster_enabled:1', 1, true) ~= nil
  end
  if not clustered then return end
  local used = call('INFO', 'commandstats')
  local _, at = find(used, '|migrateslots:calls=', 1, true)
  local orders = at and string.match(used, '^[^\r]*', at) or ''
  if any_running or orders ~= orders_seen then read_exports() end
  orders_seen = orders
end

local function slot_of(key)
  local tag, crc = string.match(key, '{(.-)}'), 0
  for i = 1, #tag do
    crc = bit.bxor(crc, string.byte(tag, i) * 256)
    for _ = 1, 8 do crc = crc < 32768 and crc * 2 or bit.bxor(crc * 2, 0x11021) end
  end
  return crc % 16384
end

local is_followed = false -- in this call

local function may_have_left(block)
  if not is_followed then follow_exports() end
  is_followed = true
  local left_ms = now_ms < unsure_until_ms and (unsure[slot_of(block)] or 0) - now_ms or 0
  return 0 < left_ms and left_ms <= GOSSIP_MS -- the clock may have been set back
end

-- Raises unless the server serves keys. Valkey runs a function without keys even then.
function requests.check(arguments)
  if arguments[2] == 'first' then orders_seen = nil end -- which tells a user who may not read them
  read_clock()
  follow_exports()
  if clustered and not find(call('CLUSTER', 'INFO'), 'cluster_state:ok', 1, true) then
    error({err = 'ERR the cluster is starting, or is down as this server sees it'})
  end
  return 0
end
