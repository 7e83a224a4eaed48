-- Which write of each block a Valkey server serves. Slices never pass through this library.
--
-- A write is staged in a hash of its own, two fields for each rank, and published by renaming
-- that hash to the block's key. The block's key also holds the complete writes that await their
-- verdicts, which hide the published one. So evicting any one key loses a whole write, or a write
-- together with the note that hid it, and never uncovers anything.

local STAGING_LIFE_S = '60' -- of an incomplete write, since the last slice or hold
local CLAIM_LIFE_S = '5'
local BLOCK_LIFE_S = '315360000' -- ten years; the volatile-* policies evict only what expires
local AWAITED_MS = 2250 -- of silence, after which no reader waits; an open offload holds each 1 s
local MAX_IN_DOUBT = 256
local VERDICT_LOST_MS = 15000 -- of silence, as for a node

-- Each step takes one block's key, a write's stamp and the call's arguments. It returns a code
-- (STAGED if none) and perhaps a stamp.
local steps = {}

-- The setup is checked on first use in each call. Most calls only count slices, and need no check.
local checked = false

local function check_once()
  if checked then return end
  check_setup()
  checked = true
  for slot, verdicts in pairs(deferred) do
    for name, verdict in pairs(owned[slot] and not cancels.hold_up(slot) and verdicts or {}) do
      if pcall(steps[verdict[1]], verdict[2], verdict[3]) then verdicts[name] = nil end
    end
    if not next(verdicts) then deferred[slot] = nil end
  end
end

local written_ms = bounded_table(4096) -- when each generation was last written, for `kvpact retire`

-- How many milliseconds ago generation `arguments[2]` was last written, or -1.
function requests.idle(arguments)
  read_clock()
  local at_ms = written_ms.get(arguments[2])
  return at_ms and math.max(0, now_ms - at_ms) or -1
end

local function awaited(in_doubt)
  local latest = sub(in_doubt, -ENTRY)
  return latest ~= '' and age_ms(heard_ms, latest) < AWAITED_MS and not is_stuck(latest)
end

-- The published write's stamp, and the stamps and times of the writes in doubt, oldest first.
local function parse_state(block, state)
  local label = label_of(block)
  if not state or sub(state, 1, STAMP) ~= label then return NO_STAMP, '' end
  -- A block that was on its way between two servers has escaped the sweep of `retire`.
  if retired_list[1] and retired[call('HGET', block, 'generation')] then return NO_STAMP, '' end
  local published = sub(state, STAMP + 1, 2 * STAMP)
  if purges.have_dropped(block, published) then published = NO_STAMP end
  return published, sub(state, 2 * STAMP + 1)
end

local function read_state(block)
  check_once()
  return parse_state(block, call('HGET', block, 'state'))
end

local function save(block, published, in_doubt)
  if call('HSET', block, 'state', label_of(block) .. published .. in_doubt) == 1 then
    call('EXPIRE', block, BLOCK_LIFE_S)
  end
end

local function position_in(in_doubt, stamp)
  for at = 1, #in_doubt, ENTRY do
    if sub(in_doubt, at, at + STAMP - 1) == stamp then return at end
  end
end

-- A complete write may have been reported `stored`, so it lives as long as a block.
local function keep(write)
  local is_complete = call('HEXISTS', write, 'generation') == 1
  return call('EXPIRE', write, is_complete and BLOCK_LIFE_S or STAGING_LIFE_S)
end

-- The writes that were in doubt before the one at `at` can never be served.
local function remove_earlier(block, in_doubt, at)
  for start = 1, at - 1, ENTRY do call('DEL', block .. sub(in_doubt, start, start + STAMP - 1)) end
end

function steps.publish(block, stamp)
  local write = block .. stamp
  local published, in_doubt = read_state(block)
  local at = position_in(in_doubt, stamp)
  remove_earlier(block, in_doubt, at or 0)
  if not at then -- published before, replaced, or of another era
    call('DEL', write)
  elseif call('HEXISTS', write, 'generation') == 1 then
    local ways = published ~= NO_STAMP and call('HGET', block, 'ways') -- see walk.lua
    if ways then call('HSET', write, 'ways', ways) end
    call('RENAME', write, block)
    save(block, stamp, sub(in_doubt, at + ENTRY))
  else -- evicted, but it replaces the earlier writes all the same
    call('DEL', write, block)
    if at + ENTRY < #in_doubt then save(block, NO_STAMP, sub(in_doubt, at + ENTRY)) end
  end
end

-- A verdict can overtake the slices, which come on another link or from another rank. Were their
-- write to become complete then, it would hide the published one with no verdict to follow.
local aborted = bounded_table(16384)

function steps.abort(block, stamp)
  aborted.set(block .. stamp, true)
  call('DEL', block .. stamp)
  if call('GET', block .. '?') == stamp then call('DEL', block .. '?') end
  local published, in_doubt = read_state(block)
  local at = position_in(in_doubt, stamp)
  if at then save(block, published, sub(in_doubt, 1, at - 1) .. sub(in_doubt, at + ENTRY)) end
end

-- Rank `arguments[4]` of `arguments[5]` will never report the write's verdict. It cannot have been
-- `stored` if all say so, or if it is not yet complete.
function steps.abstain(block, stamp, arguments)
  local write = block .. stamp
  local _, in_doubt = read_state(block)
  if call('HEXISTS', write, 'generation') == 1 then
    call('HSET', write, 'abstained ' .. arguments[4], '')
    for rank = 0, tonumber(arguments[5]) - 1 do
      if call('HEXISTS', write, 'abstained ' .. rank) == 0 then return end
    end
  elseif position_in(in_doubt, stamp) then -- complete, and then evicted
    return
  end
  steps.abort(block, stamp)
end

function steps.get(block)
  local published, in_doubt = read_state(block)
  if in_doubt ~= '' then
    return awaited(in_doubt) and RIVAL_WRITE or ABSENT
  end
  return published == NO_STAMP and ABSENT or HIT, published
end

-- After a rank has set its slice. The generation is one field more, so only one rank completes.
-- An `if_absent` write is judged again here, since its claim may have been overtaken.
function steps.put(block, stamp, arguments)
  local write = block .. stamp
  if retired[arguments[5]] then
    call('DEL', write)
    return RETIRED
  end
  local missing = tonumber(arguments[4]) - call('HLEN', write)
  call('EXPIRE', write, missing < 0 and BLOCK_LIFE_S or STAGING_LIFE_S)
  -- The rank that completed it may be asking again, having lost the answer with its link.
  if missing ~= 0 then return missing < 0 and arguments[7] and STORED or STAGED end
  if aborted.get(write) then
    call('DEL', write)
    return CANCELLED
  end
  local published, in_doubt = read_state(block)
  if is_plain(block) and not takes_plain_keys() then return MOVED end
  local code = arguments[6] == 'if_absent' and objection(stamp, published, in_doubt)
  if code == HIT then call('DEL', write) end
  if code then return code end
  if not disown_copies(block) then return before_0_6 and RIVAL_WRITE or ASK_AGAIN end
  if #in_doubt >= MAX_IN_DOUBT * ENTRY then
    if age_ms(heard_ms, sub(in_doubt, 1, ENTRY)) < VERDICT_LOST_MS then return GIVE_UP end
    remove_earlier(block, in_doubt, ENTRY + 1)
    published, in_doubt = NO_STAMP, sub(in_doubt, ENTRY + 1)
  end
  complete.set(write, true)
  if is_plain(block) then outdate_backups() end
  save(block, published, in_doubt .. stamp .. string.format('%013d', now_ms))
  call('HSET', write, 'generation', arguments[5])
  call('EXPIRE', write, BLOCK_LIFE_S)
  written_ms.set(arguments[5], now_ms)
  return STORED
end

-- Answered once for each write, so that all ranks hear the same. Were the answer evicted, they
-- might not, and would then agree on `failed`.
function steps.claim(block, stamp, arguments)
  if retired[arguments[4] or ''] then return RETIRED end
  local note = block .. stamp .. '?'
  local present = call('GET', note)
  if not present then
    local published, in_doubt = read_state(block)
    local code = objection(stamp, published, in_doubt)
    if code and code ~= HIT then return code end
    if not code then
      if yields_to(call('GET', block .. '?'), stamp) then return RIVAL_WRITE end
      call('SET', block .. '?', stamp, 'EX', CLAIM_LIFE_S)
    end
    present = code and published or NO_STAMP
    call('SET', note, present, 'EX', STAGING_LIFE_S)
  end
  return present == NO_STAMP and STAGED or HIT, present
end

-- The offload is still open. ABSENT says that what was staged has expired or been evicted.
function steps.hold(block, stamp)
  local claimed = call('EXPIRE', block .. stamp .. '?', STAGING_LIFE_S)
  if claimed + keep(block .. stamp) == 0 then return ABSENT end
end

-- The write was stored, and has failed its checksum or been withdrawn.
function steps.drop(block, stamp)
  steps.publish(block, stamp) -- that verdict may be on its way, and must then change nothing
  local published, in_doubt = read_state(block)
  if published == stamp then
    disown_copies(block, true)
    outdate_backups()
    save(block, NO_STAMP, in_doubt)
  end
end

-- After a `pcall` on the block's keys has failed, for which only a move is an excuse.
local function excuse(block, failure)
  check_once()
  if not is_elsewhere(block) then check_setup(true) end -- gossip leaves no other sign
  if not is_elsewhere(block) then error(type(failure) == 'table' and failure or {err = failure}) end
end

-- The code for a step whose block is elsewhere. A verdict waits here for the slot's next holder, or
-- is turned away if there is one already. Most aborts are of writes that were turned away too.
local function turn_away(block, stamp, arguments)
  local step, slot = arguments[1], slot_of(block)
  if step ~= 'publish' and step ~= 'abort' and step ~= 'drop' then return MOVED end
  if step == 'abort' and arguments[4] ~= 'forwarded' and not complete.get(block .. stamp) then
    return STAGED
  end
  if not labels[slot] then return MOVED end
  defer(slot, step, block, stamp)
  return STAGED
end

-- The arguments are the step's name, the blocks' keys with spaces between, and their writes' stamps
-- if the step needs any. The answer is a code for each block, and then a stamp for each.
local function for_each_block(arguments)
  local step, keys, stamps = steps[arguments[1]], arguments[2], arguments[3]
  local codes, found, i = {}, {}, 0
  checked = false
  if arguments[5] ~= TRIAL then hear_replica() end
  if step ~= steps.get then cancels.changing_call = calls end
  for block in string.gmatch(keys, '%S+') do
    i = i + 1
    local own = sub(stamps, (i - 1) * STAMP + 1, i * STAMP)
    local done, code, stamp = pcall(step, block, own, arguments)
    if not done then
      excuse(block, code)
      code = turn_away(block, own, arguments)
    end
    codes[i], found[i] = code or STAGED, stamp or NO_STAMP
  end
  return table.concat(codes) .. table.concat(found)
end

for name in pairs(steps) do requests[name] = for_each_block end

-- These steps show that their offload is alive. A call's stamps are all of one offload.
for _, name in ipairs({'claim', 'put', 'hold'}) do
  requests[name] = function(arguments)
    local offload = offload_of(arguments[3]) or 0
    read_clock()
    heard_ms.set(offload, now_ms)
    local answer = for_each_block(arguments)
    local progressed = name == 'put' or (name == 'claim' and find(answer, STAGED, 1, true))
    if progressed then progress_ms.set(offload, now_ms) end
    return answer
  end
end
