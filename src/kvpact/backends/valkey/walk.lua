-- How many of a chain's leading blocks this server holds, and where chains part.
-- The rules and their names are those of store/forks.py, which says why they are safe.
-- One is left out: no block becomes a fork point for its bushy run.
--
-- Whether a block is a fork point is kept in the block's own key, so it lasts exactly as long as
-- the block.

local ENDS_TO_FORK = 3
local CAPACITY_GAP_MS = 250
local FORK = 'fork'

-- A walk found `block` and not `next_key`, which is nil if its chain ends there. Until the block is
-- a fork point, `ways` is the count of such ends, followed by the one next key that has been seen.
local function becomes_fork(block, ways, next_key)
  local ends, seen = tonumber(sub(ways, 1, 1)), sub(ways, 2)
  local second_key = next_key and seen ~= '' and seen ~= next_key
  if next_key then seen = next_key else ends = ends + 1 end
  local is_fork = second_key or ends + (seen == '' and 0 or 1) >= ENDS_TO_FORK
  local updated = is_fork and FORK or ends .. seen
  if updated ~= ways then call('HSET', block, 'ways', updated) end
  return is_fork
end

local capacity_bytes, capacity_ms = 0, 0

local function read_capacity()
  if math.abs(now_ms - capacity_ms) >= CAPACITY_GAP_MS then
    capacity_bytes = tonumber(match(call('INFO', 'memory'), '\nmaxmemory:(%d+)'))
    capacity_ms = now_ms
  end
  return capacity_bytes
end

local last_asked -- the block that a walk has come to

local function walk(blocks, waits)
  local forks, held, last_ways = {}, 0, FORK
  for _, block in ipairs(blocks) do
    last_asked = block
    local fields = call('HMGET', block, 'state', 'ways') -- which also counts as a use, for the LRU
    local published, in_doubt = parse_state(block, fields[1])
    if waits and awaited(in_doubt) then return {} end
    if published == NO_STAMP or in_doubt ~= '' then break end
    held, last_ways = held + 1, fields[2] or '0'
    if last_ways == FORK then forks[#forks + 1] = held end
  end
  if last_ways ~= FORK and becomes_fork(blocks[held], last_ways, blocks[held + 1]) then
    forks[#forks + 1] = held
  end
  return {held, read_capacity(), unpack(forks)}
end

-- `arguments[2]` is the chain's keys. With 'wait' after it, a walk that comes to a block whose
-- verdict is awaited counts for nothing and answers an empty list. Otherwise the answer is held and
-- capacity, and then the fork points, as `Reach` describes them. It is a lone 0 if the walk comes
-- to a block whose slot is elsewhere.
function requests.walk(arguments)
  check_setup()
  checked = true
  local blocks = {}
  for block in string.gmatch(arguments[2], '%S+') do blocks[#blocks + 1] = block end
  local done, answer = pcall(walk, blocks, arguments[3] == 'wait')
  if done then return answer end
  excuse(last_asked, answer)
  return {0}
end
