-- Gives stored writes an earlier time: those at one place, or all that have a block's name.

local shortened = bounded_table(32768) -- by stamp, so that all ranks hear the same of an ended write

-- Earlier times are numbered as they are given. See syncer.py.
local given, lasting, latest_given = 0, 0, bounded_table(65536) -- the last is by a block's name

-- The first `arguments[2]` of them would outlast a crash. Answers how many there are, and how many would.
function requests.lasting(arguments)
  lasting = math.max(lasting, math.min(tonumber(arguments[2]), given))
  return {given, lasting}
end

-- When the write under a key ends by itself. A backup of it may have no earlier time.
local function own_end_ms(key)
  local expires = call('HGET', key, 'expires')
  if expires == '' then
    expires = string.format('%.0f', call('PEXPIRETIME', key))
    if expires == '-1' then return math.huge end
    call('HSET', key, 'expires', expires)
  end
  return expires and tonumber(expires) or math.huge
end

-- None of these keys, by stamp, is to last for over `arguments[4]` more milliseconds. One that would
-- gets `arguments[5]`, which is a little less. Its copies and backups need that too, so SHORTEN asks
-- for entries of the log: it gives the time in place of a stamp, and the stamps in place of a key.
-- The write that is `doubted` got its time when it arrived, and may have `arguments[6]`.
-- `arguments[7]` is the tenant.
local function shorten(name, writes, arguments, doubted)
  local stamps, changed = {}, {}
  for stamp, key in pairs(writes) do
    local latest_ms = now_ms + arguments[stamp == doubted and 6 or 4]
    if own_end_ms(key) > latest_ms then
      local is_logged = withdrawn_ms(stamp) <= latest_ms
      if not (is_logged or has_room_for_expiry(arguments[7])) then return STORE_FULL end
      if not is_logged then stamps[#stamps + 1] = stamp end
      -- An entry that was made on another server may not be in this one's files yet.
      if not (is_logged and shortened.get(stamp) and latest_given.get(name)) then changed[stamp] = key end
    end
  end
  for stamp, key in pairs(changed) do
    given = given + 1
    latest_given.set(name, given)
    shortened.set(stamp, true)
    call('PEXPIRE', key, arguments[5], 'LT')
  end
  if #stamps == 0 then return (latest_given.get(name) or 0) > lasting and UNSYNCED or HIT end
  return SHORTEN, string.format('%016x', now_ms + arguments[5]), table.concat(stamps)
end

function steps.shorten(block, wanted, arguments)
  local key = find_exact(block, wanted)
  if not (key or shortened.get(wanted)) then return ABSENT end
  local writes, spare = {[wanted] = key or block .. wanted}, call('HGET', block, 'spare')
  for _, other in ipairs({block, spare and block .. spare or nil}) do
    local stamp = write_at(other)
    if stamp then writes[stamp] = other end
  end
  local code, time, stamps = shorten(name_in(block), writes, arguments, (doubts.get(block) or {}).ticket)
  return code, time or wanted, stamps
end

requests.shorten = for_each_block

-- It takes a name in place of a key, and spares what was born in the last `arguments[8]` milliseconds.
-- A name that the call repeats is searched once.
function steps.expire(name, _, arguments)
  arguments.answers = arguments.answers or {}
  if arguments.answers[name] then return unpack(arguments.answers[name]) end
  local writes = {}
  for key in keys_named(name) do
    local stamp = write_at(key) or select(2, find_earlier(key .. ':'))
    if stamp and born_ms(key) <= now_ms - arguments[8] then
      writes[stamp] = key
    end
  end
  arguments.answers[name] = {shorten(name, writes, arguments)}
  return unpack(arguments.answers[name])
end

-- The census of protocol/lives.py.
local counted_ms = {} -- by tenant: the longest that any of its writes had left

local function count_life(key)
  if is_census_over then return end
  local fields = redis.pcall('HMGET', key, 'generation', 'tenancy') -- its slot may be elsewhere
  if not fields[1] then return end
  local tenant, left_ms = sub(fields[2] or '', 1, TENANT), math.min(own_end_ms(key) - now_ms, 2 ^ 50)
  counted_ms[tenant] = math.max(counted_ms[tenant] or 0, left_ms)
end

-- A page of those that the log lacks, each as a tenant, a colon and milliseconds.
local function unlisted_lives()
  local page = {}
  for tenant, left_ms in pairs(counted_ms) do
    if left_ms <= life_of(tenant).ms then
      counted_ms[tenant] = nil
    elseif #page < PAGE_ENTRIES then
      page[#page + 1] = string.format('%s:%.0f', tenant, left_ms)
    end
  end
  return table.concat(page, ' ')
end

-- Answers nothing while it is still reading the keys. Then it answers the server's hash slots, the
-- unlisted lives, and as any step does.
function requests.expire(arguments)
  read_clock()
  local slots = catch_up_names(count_life)
  return slots and {slots, unlisted_lives(), for_each_block(arguments)} or {}
end
