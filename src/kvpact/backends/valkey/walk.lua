-- How far a chain goes on this server, where chains part, and which prefixes many of them share.
-- The rules and their names are those of node/memory/forks.py, which says why they are safe.
-- One is left out: no first copy is put off.
--
-- Whether a block is a fork point is kept in its write's own key, so it lasts exactly as long as
-- the block. How busy a fork point is matters only for speed, and is kept in a bounded table. So
-- are marks, which Valkey's eviction therefore leaves alone.

local ENDS_TO_FORK = 3
local SHARED_CHAINS, SHARED_WINDOW_MS = 8, 20000
local VIRAL_SHARE, VIRAL_WALKS = 0.05, 8
local RECENT_MS = 5000
local COPY_GAP_MS = 1000
local FORK = 'fork'

local function add_one(recent)
  recent.total = recent.total * math.exp(math.min(recent.at_ms - now_ms, 0) / RECENT_MS) + 1
  recent.at_ms = now_ms
  return recent.total
end

local all_walks = {total = 0, at_ms = 0}
local traffic = bounded_table(4096) -- by fork point
local marks, any_marks = bounded_table(16384), false

function requests.mark(arguments)
  marks.set(arguments[2], true)
  any_marks = true
  return 0
end

-- A walk found `block` under `key`, and not `next_key`, which is nil if its chain ends there. Until
-- the block is a fork point, `ways` is the count of such ends, followed by the one next key that has
-- been seen.
local function becomes_fork(block, key, ways, next_key)
  local ends, seen = tonumber(sub(ways, 1, 1)), sub(ways, 2)
  local second_key = next_key and seen ~= '' and seen ~= next_key
  local first_key = seen
  if next_key then seen = next_key else ends = ends + 1 end
  local is_fork = second_key or ends + (seen == '' and 0 or 1) >= ENDS_TO_FORK
  local updated = is_fork and FORK or ends .. seen
  if updated ~= ways then call('HSET', key, 'ways', updated) end
  if is_fork and first_key ~= '' then
    traffic.set(block, {{key = first_key, at_ms = now_ms}, total = 0, at_ms = 0, copied_ms = 0})
  end
  return is_fork
end

-- Counts a walk that came to a fork point. Returns its record, and whether it is shared.
local function pass(block, next_key)
  local fork = traffic.get(block) or {total = 0, at_ms = 0, copied_ms = 0}
  traffic.set(block, fork)
  add_one(fork)
  if next_key then -- the record's array holds the latest next keys, the oldest first
    for i = #fork, 1, -1 do
      if fork[i].key == next_key then table.remove(fork, i) end
    end
    fork[#fork + 1] = {key = next_key, at_ms = now_ms}
    if #fork > SHARED_CHAINS then table.remove(fork, 1) end
  end
  return fork, #fork == SHARED_CHAINS and now_ms - fork[1].at_ms < SHARED_WINDOW_MS
end

local function with_marks(answer, blocks, renews)
  for count, block in ipairs(any_marks and blocks or {}) do
    if marks.get(block) then
      if renews then marks.set(block, true) end
      answer[#answer + 1] = -count
    end
  end
  return answer
end

local function walk(blocks, waits, is_timed)
  local lasts_ms = BLOCK_LIFE_S * 1000
  local forks, stamps, last_key, last_ways = {}, {}, nil, FORK
  for count, block in ipairs(blocks) do
    local key, stamp, ways = find_any(block)
    if not key then
      if waits and is_awaited(block) then return {} end
      break
    end
    stamps[count], last_key, last_ways = stamp, key, ways or '0'
    if last_ways == FORK then forks[#forks + 1] = count end
    if is_timed then
      local dropped_ms = call('PEXPIRETIME', key)
      local ends_ms = math.min(dropped_ms < 0 and math.huge or dropped_ms, end_ms(key, stamp))
      lasts_ms = math.min(lasts_ms, ends_ms - now_ms)
    end
  end
  local held = #stamps
  if is_timed then stamps[held + 1] = string.format('%016x', math.max(lasts_ms, 0)) end
  if is_peeking then return with_marks({table.concat(stamps), 0, 0, 0, unpack(forks)}, blocks) end
  if last_ways ~= FORK and becomes_fork(blocks[held], last_key, last_ways, blocks[held + 1]) then
    forks[#forks + 1] = held
  end

  local viral_walks = math.max(add_one(all_walks) * VIRAL_SHARE, VIRAL_WALKS)
  local shared, viral, copy, longest_shared = 0, 0, 0, nil
  for _, count in ipairs(forks) do
    local fork, is_shared = pass(blocks[count], blocks[count + 1])
    if is_shared then
      shared, longest_shared = count, fork
      if fork.total >= viral_walks then viral = count end
    end
  end
  if longest_shared and math.abs(now_ms - longest_shared.copied_ms) >= COPY_GAP_MS then
    copy, longest_shared.copied_ms = 1, now_ms
  end
  return with_marks({table.concat(stamps), shared, viral, copy, unpack(forks)}, blocks, true)
end

-- `arguments[2]` is the chain's keys. With 'wait' after it, a walk that comes to a block whose
-- verdict is awaited counts for nothing and answers an empty list. Otherwise the answer is the held
-- blocks' stamps, shared, viral and copy, the fork points, and the marks, negated, as `Reach`
-- describes them. It is a lone 0 if the walk comes to a block whose slot is elsewhere.
-- If `arguments[4]` is 'peek', the walk is not counted. With 'timed', the stamps are followed by the
-- milliseconds until the first of their writes expires.
function requests.walk(arguments)
  read_clock()
  local blocks = {}
  for block in string.gmatch(arguments[2], '%S+') do blocks[#blocks + 1] = block end
  is_peeking = arguments[4] == 'peek'
  local done, answer = pcall(walk, blocks, arguments[3] == 'wait', arguments[4] == 'timed')
  is_peeking = false
  if done then return answer end
  excuse(answer)
  return {0}
end
