-- What the library's other files share.
--
-- Its variables last from call to call, but not through a restart, and do not follow a hash slot or
-- reach a replica. So they hold only what saves work, and a copy of the log, which log.py refills.

local call, find, sub = redis.call, string.find, string.sub

-- As in codes.py, and jobs.py for MOVED, ELSEWHERE and GIVE_UP.
local STAGED, STORED, HIT, ABSENT, RIVAL_WRITE = '\1', '\2', '\3', '\4', '\5'
local RETIRED, MOVED, CANCELLED, ELSEWHERE, GIVE_UP = '\8', '\9', '\15', '\254', '\255'

local STAMP = 16 -- characters
local NO_STAMP = string.rep('0', STAMP)
local BLOCK_LIFE_S = '315360000' -- ten years; the volatile-* policies evict only what expires

-- The calls that the library serves. Each takes the call's arguments, of which the first names it.
local requests = {}

local now_ms = 0 -- as of the last `read_clock`
local callers_ms = 0 -- the date on the machine that has sent the last request `on_link`

local function read_clock()
  local clock = call('TIME')
  now_ms = clock[1] * 1000 + math.floor(clock[2] / 1000)
end

local HASH_SLOTS = 16384

local function slot_of(key)
  local tag, crc = string.match(key, '{(.-)}'), 0
  for i = 1, #tag do
    crc = bit.bxor(crc, string.byte(tag, i) * 256)
    for _ = 1, 8 do crc = crc < 32768 and crc * 2 or bit.bxor(crc * 2, 0x11021) end
  end
  return crc % HASH_SLOTS
end

local function little_endian(digits)
  local number = 0
  for at = #digits - 1, 1, -2 do number = number * 256 + tonumber(sub(digits, at, at + 1), 16) end
  return number
end

-- A stamp is too long for a Lua number. So it is split into its first 12 digits and its last four.
local function first_stamp(subject)
  return little_endian(sub(subject, 5, STAMP)), little_endian(sub(subject, 1, 4))
end

-- Names the 32 neighbouring stamps among which this one is. `low` may have overflowed.
local function window_of(high, low)
  return string.format('%.0f %d', high + math.floor(low / 65536), math.floor(low % 65536 / 32))
end

-- A stamp's window, and its bit in a set of that window's stamps.
local function bit_of(stamp)
  local low = tonumber(sub(stamp, -4), 16)
  return window_of(tonumber(sub(stamp, 1, -5), 16), low), bit.lshift(1, low % 32)
end

-- A table that keeps at least its `size` most recently set entries, and at most twice as many.
local function bounded_table(size)
  local newer, older, count = {}, {}, 0
  return {
    get = function(key) return newer[key] or older[key] end,
    set = function(key, value)
      if not newer[key] then
        if count == size then newer, older, count = {}, newer, 0 end
        count = count + 1
      end
      newer[key] = value
    end,
    remove = function(key)
      if newer[key] then count = count - 1 end
      newer[key], older[key] = nil, nil
    end,
  }
end

-- What Valkey tells a script whose key is in a hash slot that is elsewhere, or on its way.
local SIGNS_OF_A_MOVE = {'non local key', 'slot not served', 'during rehashing of the slot'}

-- After a `pcall` has failed, for which only a move is an excuse.
local function excuse(failure)
  failure = type(failure) == 'table' and failure or {err = failure}
  for _, sign in ipairs(SIGNS_OF_A_MOVE) do
    if find(failure.err, sign, 1, true) then return end
  end
  error(failure)
end
