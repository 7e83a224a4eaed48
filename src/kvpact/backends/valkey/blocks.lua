-- Stores and finds writes. Slices never pass through this library.
--
-- A write is one hash: two fields for each rank, and once it is complete its `stamp` and its
-- `generation`. It is staged under the block's key and its ticket. A `stored` verdict renames it to
-- the block's key. If another write is there already, it stays under the block's key and its stamp.
-- The first write names it as its `spare`, and it names any earlier spare in turn.
-- A tenant's write also has its `tenancy`, from its first slice on. One that `expires` has that Unix
-- time in milliseconds, which release 0.10 left empty. Since then it also has the time when it was
-- `born`, which is when it became complete. Since 0.13 it also `ends` at a time by its writer's
-- clock, which is compared with the reader's. So a server whose clock is behind serves nothing late.
--
-- So a key says all that there is to know of its write, and that never changes. Valkey may evict it,
-- move it, copy it or bring it back from a file of any age: only the log can make it wrong.

local STORE_FULL, WRONG_KEY, OUTLASTS, CLOCK = '\7', '\26', '\28', '\29'
local MOST_SPREAD_MS = 1000 -- as in protocol/clocks.py
local FOREIGN = '\252' -- as in jobs.py
local MOST_WRITES = 8 -- of one block, that a search goes through
local MAX_REPEATS = 64 -- as in node/index/claims.py. Work on a block's writes is quadratic
local ROUNDING_MS = 2 -- of the life that a blanket of release 0.11 allows
local STAGING_LIFE_S = '60' -- of an incomplete write, since the last slice or hold

-- By ticket: how far its write has got, or the stamp of the write that was there first.
local CLAIMED, BEGUN, SETTLED = 1, 2, 3
local fates = bounded_table(32768)

local used_ms = bounded_table(4096) -- when each generation was last used, for `kvpact retire`
local is_peeking = false -- a router's question is no use

-- How many milliseconds ago generation `arguments[2]` was last offloaded or found, or -1.
function requests.idle(arguments)
  read_clock()
  local at_ms = used_ms.get(arguments[2])
  return at_ms and math.max(0, now_ms - at_ms) or -1
end

-- If the block has a second stored write, that takes the place of the first.
local function discard(key)
  local spare = call('HGET', key, 'spare')
  call('DEL', key)
  if spare and call('EXISTS', key .. spare) == 1 then call('RENAME', key .. spare, key) end
end

-- The stamp and the `ways` (see walk.lua) of the complete write under a key, unless it is revoked or
-- has expired. The key's own life does not tell that, since RESTORE and MIGRATE begin it anew.
-- Last comes whether it has ended by the caller's date. That may be wrong, so it deletes nothing.
local function write_at(key)
  local fields = call('HMGET', key, 'stamp', 'generation', 'ways', 'tenancy', 'expires', 'ends') -- a use
  if not fields[1] then return end
  local expires_ms = fields[5] == '' and end_of_0_10_ms(key) or tonumber(fields[5] or '') or math.huge
  if not (expires_ms <= now_ms or is_revoked(key, fields[1], fields[2], fields[4])) then
    if not is_peeking then used_ms.set(fields[2], now_ms) end
    local has_ended = (tonumber(fields[6] or '') or expires_ms) <= callers_ms
      or (callers_ms > now_ms and shortened_ms(key, fields[4], fields[1]) <= callers_ms)
    return fields[1], fields[3], has_ended
  end
  discard(key)
  return write_at(key)
end

local required_ids, is_encrypted -- of this call; see tags.py

-- The request from `arguments[3]` on passes over writes that have none of the secrets, or of the
-- encryption keys, in `arguments[2]`. Their writers may still use them, so the caller stores a write
-- of its own beside them.
function requests.tagged_by(arguments)
  required_ids, is_encrypted = arguments[2], arguments[1] == 'encrypted_by'
  local done, answer = pcall(requests[arguments[3]], {unpack(arguments, 3)})
  required_ids, is_encrypted = nil, false
  if not done then error(type(answer) == 'table' and answer or {err = answer}) end
  return answer
end

requests.encrypted_by = requests.tagged_by

-- The id of a write's encryption key. Its slices begin with that, and release 0.10 kept it only there.
local function key_id_of(key)
  local id = call('HGET', key, 'key')
  if not id then
    local slice = call('HMGET', key, 'b00', 't00')
    id = sub(sub(slice[1] or '', 1, 8) .. (slice[2] or ''), 1, 8)
    call('HSET', key, 'key', id)
  end
  return id
end

local function is_foreign(key)
  if not required_ids then return false end
  local id = is_encrypted and key_id_of(key) or call('HGET', key, 'a00')
  return not (id and find(required_ids, sub(id, 1, 8), 1, true))
end

-- The key, the stamp and the `ways` of a stored write of the block.
local function find_any(block)
  local key = block
  for _ = 1, MOST_WRITES do
    local stamp, ways, has_ended = write_at(key)
    if stamp and not (has_ended or is_foreign(key)) then return key, stamp, ways end
    local spare = stamp and call('HGET', key, 'spare')
    if not spare then break end
    key = block .. spare
  end
  local earlier, stamp, ways = find_earlier(block)
  if earlier and not is_foreign(earlier) then return earlier, stamp, ways end
end

-- The key of that very write. To know its stamp proves that it was stored, so it may be in doubt.
local function find_exact(block, wanted)
  for _, key in ipairs({block, block .. wanted}) do
    local stamp, _, has_ended = write_at(key)
    if stamp == wanted then return key, has_ended end
  end
  local key, stamp = find_earlier(block)
  if stamp == wanted then return key end
end

-- When the write under a key expires.
local function end_ms(key, stamp)
  local fields = call('HMGET', key, 'expires', 'tenancy')
  return math.min(tonumber(fields[1] or '') or math.huge, shortened_ms(key, fields[2], stamp))
end

-- Each step takes one block's key, a ticket or a stamp, the call's arguments and the block's number
-- in the call. It returns a code (STAGED if none), and perhaps a stamp and a key.
local steps = {}

-- ELSEWHERE is a HIT whose slices are not under the block's key.
--
-- With `arguments[4]` the write is read to be copied. One that expires never is, since its copy would
-- not.
function steps.get(block, wanted, arguments)
  local key, stamp, has_ended
  if wanted == '' or wanted == NO_STAMP then
    key, stamp = find_any(block)
    if not key and is_awaited(block) then return RIVAL_WRITE end
    if not key and required_ids and write_at(block) and is_foreign(block) then
      return is_encrypted and WRONG_KEY or FOREIGN
    end
  else
    stamp, key, has_ended = wanted, find_exact(block, wanted)
  end
  if has_ended or not key then return ABSENT end
  if arguments[4] then
    local fields = call('HMGET', key, 'expires', 'tenancy')
    if fields[1] or shortened_ms(key, fields[2]) < math.huge then return ABSENT end
  end
  return key == block and HIT or ELSEWHERE, stamp, key
end

-- HIT only if the write ends within `arguments[4]` milliseconds. Its expiry never changes, so that
-- holds for every copy and backup too, and no other server needs to hear of it.
function steps.ends_within(block, wanted, arguments)
  local key = find_exact(block, wanted)
  if not key then return ABSENT end
  return end_ms(key, wanted) <= now_ms + arguments[4] and HIT or OUTLASTS, wanted
end

-- Answered once for each ticket, so that all ranks hear the same. If that answer is forgotten they
-- may not, and then agree on `failed`. `arguments[4]` is the generation.
--
-- With `arguments[5]` the write is to expire. If the caller's date is behind the server's, one of its
-- two ends would be wrong for good, and nothing says which.
function steps.claim(block, ticket, arguments)
  if retired[arguments[4]] then return RETIRED end
  local fate = fates.get(ticket)
  if not fate then
    local _, stamp = find_any(block)
    if not stamp then
      local code = objection(block, ticket) or (yields(block, ticket) and RIVAL_WRITE)
      if code then return code end
      local last = claims.get(block)
      local repeats = last and not is_rival(last, ticket) and last.repeats + 1 or 1
      if repeats > MAX_REPEATS then return STORE_FULL end
      claims.set(block, {ticket = ticket, since_ms = now_ms, repeats = repeats})
    end
    fate = stamp or CLAIMED
    fates.set(ticket, fate)
  end
  if type(fate) == 'string' then return HIT, fate end
  if arguments[5] and callers_ms < now_ms - MOST_SPREAD_MS then return CLOCK end
  return fate == SETTLED and CANCELLED or STAGED
end

-- A new write gets the tenant's current era. A copy is given its `era`.
local function tenancy_of(write, tenant, era)
  local tenancy = call('HMGET', write, 'tenancy')[1]
  if not tenancy then
    tenancy = tenant .. string.format('%.0f', era or era_of(tenant))
    call('HSET', write, 'tenancy', tenancy)
  end
  return tenancy
end

-- After a rank has set its slice. The arguments go on with the generation, how many fields all ranks
-- set, the stamps if these are copies, 'again' if the rank has asked before, the write's life in
-- milliseconds if it expires, the tenant and the era.
--
-- Only one rank finds exactly that many fields, since it adds some more. The write is judged again
-- then, since its claim may have been overtaken.
function steps.put(block, ticket, arguments, number)
  local write, generation = block .. ticket, arguments[4]
  local tenancy = arguments[9] and tenancy_of(write, arguments[9], arguments[10])
  local missing = tonumber(arguments[5]) + (tenancy and 1 or 0) - call('HLEN', write)
  -- The rank that completed it may be asking again, having lost the answer with its link.
  if missing < 0 then return arguments[7] == 'again' and STORED or STAGED end
  local fate = fates.get(ticket)
  -- A verdict can overtake the slices, which come on another link or from another rank.
  if retired[generation] or fate == SETTLED or is_erased(tenancy) then
    call('DEL', write)
    return retired[generation] and RETIRED or CANCELLED
  end
  fates.set(ticket, BEGUN)
  if missing > 0 then
    call('EXPIRE', write, STAGING_LIFE_S)
    return STAGED
  end
  if may_have_left(block) then return MOVED end
  local _, present = find_any(block)
  if present then
    call('DEL', write)
    fates.set(ticket, present)
    return HIT, present
  end
  local code = objection(block, ticket)
  if code then return code end
  local ends_ms = now_ms + (tonumber(arguments[8] or '') or math.huge)
  if blanketed_ms(write, tenancy, now_ms) + ROUNDING_MS < ends_ms then return MOVED end
  local stamp = sub(arguments[6] or '', (number - 1) * STAMP + 1, number * STAMP)
  local born = string.format('%.0f', now_ms)
  call('HSET', write, 'stamp', stamp ~= '' and stamp or ticket, 'generation', generation, 'born', born)
  if is_encrypted then call('HSET', write, 'key', sub(required_ids, 1, 8)) end
  call('EXPIRE', write, BLOCK_LIFE_S) -- it may be reported `stored` from now on
  if ends_ms < math.huge then
    local by_writer = string.format('%.0f', callers_ms + arguments[8])
    call('HSET', write, 'expires', string.format('%.0f', ends_ms), 'ends', by_writer)
    call('PEXPIRE', write, arguments[8])
  end
  begin_doubt(block, ticket)
  return STORED
end

-- The offload is still open. ABSENT says that what was staged has expired or been evicted.
function steps.hold(block, ticket)
  local write, fate = block .. ticket, fates.get(ticket)
  if fate then fates.set(ticket, fate) end
  renew_doubt(block, ticket)
  local exists = call('HEXISTS', write, 'stamp') == 1
    or call('EXPIRE', write, STAGING_LIFE_S) == 1
  if not exists and (fate == BEGUN or not fate) then return ABSENT end
end

local function settle(block, ticket)
  step_aside(claims, block, ticket)
  end_doubt(block, ticket)
  fates.set(ticket, SETTLED)
end

-- A spare is found only through the writes before it, and Valkey deletes those as they expire. So
-- the one that lasts longer comes first. Of two that never expire, only another secret or key is a
-- reason to move the earlier.
local function goes_before(write, other)
  local function secret_of(key)
    return sub(call('HGET', key, 'a00') or call('HGET', key, 'key') or '', 1, 8)
  end
  return (call('HEXISTS', other, 'expires') == 1 or secret_of(write) ~= secret_of(other))
    and call('PEXPIRETIME', write) > call('PEXPIRETIME', other)
end

-- Of the write with that stamp, which is under its key as a spare.
local function list_spare(block, stamp)
  local write, before = block .. stamp, block
  local spare = call('HGET', before, 'spare')
  for _ = 1, call('HEXISTS', write, 'expires') * MOST_WRITES do
    if not spare or call('PEXPIRETIME', block .. spare) <= call('PEXPIRETIME', write) then break end
    before = block .. spare
    spare = call('HGET', before, 'spare')
  end
  if spare and spare ~= stamp then call('HSET', write, 'spare', spare) end
  call('HSET', before, 'spare', stamp)
end

function steps.publish(block, ticket)
  if fates.get(ticket) == SETTLED then return end -- every rank brings the verdict
  if may_have_left(block) then return MOVED end
  local write = block .. ticket
  local stamp = write_at(write)
  local present = stamp and write_at(block)
  if not stamp or present == stamp then -- published before or evicted, or the same copy twice
    call('DEL', write)
  elseif not present or goes_before(write, block) then
    if present then
      call('RENAME', block, block .. present)
      call('HSET', write, 'spare', present)
    end
    call('RENAME', write, block)
  else
    if stamp ~= ticket then call('RENAME', write, block .. stamp) end
    list_spare(block, stamp)
  end
  settle(block, ticket)
end

-- Most aborts in a hash slot that has left are of claims that were turned away, and need not follow.
function steps.abort(block, ticket)
  local done, failure = pcall(call, 'DEL', block .. ticket)
  if not done then
    excuse(failure)
    if fates.get(ticket) == BEGUN then return MOVED end
  end
  settle(block, ticket)
end

-- Rank `arguments[4]` of `arguments[5]` will never report the write's verdict. It cannot have been
-- `stored` if all say so, or if it is not yet complete.
function steps.abstain(block, ticket, arguments)
  local write = block .. ticket
  if call('HEXISTS', write, 'stamp') == 1 then
    call('HSET', write, 'abstained ' .. arguments[4], '')
    for rank = 0, tonumber(arguments[5]) - 1 do
      if call('HEXISTS', write, 'abstained ' .. rank) == 0 then return end
    end
  end
  return steps.abort(block, ticket)
end

-- The write with this stamp has failed its checksum.
function steps.drop(block, stamp)
  local key = find_exact(block, stamp)
  if key and not is_foreign(key) then discard(key) end
end

-- The arguments are the step's name, the blocks' keys with spaces between, and their tickets or
-- stamps. The answer is a code for each block, a stamp for each, and the key of each ELSEWHERE.
local function for_each_block(arguments)
  local step, keys, tickets = steps[arguments[1]], arguments[2], arguments[3]
  local codes, stamps, elsewhere, i = {}, {}, {}, 0
  read_clock()
  is_followed = false
  for block in string.gmatch(keys, '%S+') do
    i = i + 1
    local ticket = sub(tickets, (i - 1) * STAMP + 1, i * STAMP)
    local done, code, stamp, key = pcall(step, block, ticket, arguments, i)
    if not done then
      excuse(code)
      code = MOVED
    end
    codes[i], stamps[i] = code or STAGED, stamp or NO_STAMP
    if code == ELSEWHERE then elsewhere[#elsewhere + 1] = key end
  end
  return table.concat(codes) .. table.concat(stamps) .. table.concat(elsewhere, ' ')
end

for name in pairs(steps) do requests[name] = for_each_block end

-- These steps show that their offload is alive. A call's tickets are all of one offload.
for _, name in ipairs({'claim', 'put', 'hold'}) do
  requests[name] = function(arguments)
    local answer, offload = for_each_block(arguments), offload_of(arguments[3]) or 0
    heard_ms.set(offload, now_ms)
    if name ~= 'hold' then used_ms.set(arguments[4], now_ms) end
    local progressed = name == 'put' or (name == 'claim' and find(answer, STAGED, 1, true))
    if progressed then progress_ms.set(offload, now_ms) end
    return answer
  end
end
