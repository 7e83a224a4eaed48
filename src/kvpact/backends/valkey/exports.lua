-- An atomic migration that is cancelled, or fails, just as its target takes over leaves a hash slot
-- with two owners until gossip arrives. Valkey then drops what the source took meanwhile, although
-- it has acknowledged that. So the source completes and publishes nothing there for a moment, and
-- until another server has answered one of its pings, which Valkey sends every second.

local GOSSIP_MS = 3000 -- Valkey dates the end of a migration by the second, so this is at least 2 s
local NEWS_MS = 100 -- a server that knows of a new owner says so right after its answer

local clustered
local orders_seen, any_open = nil, false
local unsure = {} -- by export: its hash slots, when it had ended, and until when it counts

-- A server that knows no other has no news to wait for.
local function last_answer_ms()
  local latest_ms, servers = 0, 0
  for pong in string.gmatch('\n' .. call('CLUSTER', 'NODES'), '\n%x+ %S+ %S+ %S+ %d+ (%d+)') do
    latest_ms, servers = math.max(latest_ms, tonumber(pong)), servers + 1
  end
  return servers > 1 and latest_ms or math.huge
end

local function read_exports()
  local jobs = redis.pcall('CLUSTER', 'GETSLOTMIGRATIONS')
  -- Before Valkey 9 there is neither the command nor such a migration.
  if jobs.err and not find(string.lower(jobs.err), 'unknown', 1, true) then error(jobs) end
  local answered_ms, earlier = last_answer_ms(), unsure
  unsure, any_open = {}, false
  for _, job in ipairs(jobs) do
    local fields = {}
    for at = 1, #job, 2 do fields[job[at]] = job[at + 1] end
    local has_failed = fields.state == 'failed' or fields.state == 'cancelled'
    if fields.operation == 'EXPORT' and not has_failed then
      any_open = any_open or fields.state ~= 'success'
    elseif fields.operation == 'EXPORT' then
      local second_ms = 1000 * fields.last_update_time
      local export = earlier[fields.name] or {
        slots = fields.slot_ranges,
        ended_ms = math.min(second_ms + 1000, now_ms),
        until_ms = second_ms + GOSSIP_MS,
      }
      if answered_ms <= export.ended_ms then
        export.until_ms = math.max(export.until_ms, now_ms + NEWS_MS)
      end
      local left_ms = export.until_ms - now_ms
      if 0 < left_ms and left_ms <= GOSSIP_MS then -- the clock may have been set back
        unsure[fields.name], any_open = export, true
      end
    end
  end
end

-- Valkey lists 1,000 ended migrations, which take milliseconds to read. So they are read only after
-- an order for a new one, and until its outcome is sure.
local function follow_exports()
  if clustered == nil then
    clustered = find(call('INFO', 'cluster'), 'cluster_enabled:1', 1, true) ~= nil
  end
  if not clustered then return end
  local used = call('INFO', 'commandstats')
  local _, at = find(used, '|migrateslots:calls=', 1, true)
  local orders = at and string.match(used, '^[^\r]*', at) or ''
  if any_open or orders ~= orders_seen then read_exports() end
  orders_seen = orders
end

local is_followed = false -- in this call

local function may_have_left(block)
  if not is_followed then follow_exports() end
  is_followed = true
  for _, export in pairs(unsure) do
    local slot = slot_of(block)
    for first, last in string.gmatch(export.slots, '(%d+)%-?(%d*)') do
      if tonumber(first) <= slot and slot <= (tonumber(last) or tonumber(first)) then return true end
    end
  end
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
