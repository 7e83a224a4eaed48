-- This server's copy of the log of revocations. kvpact/protocol/revocations.py has its rules and its format.
-- Everything is in hex here.

local RETIREMENT, WITHDRAWAL = '0100000000000000', '0200000000000000'
local ERASURE, EXPIRY = '0300000000000000', '0900000000' -- a tenant follows the latter
local ENTRY, SUM, TENANT = 64, 32, 24 -- characters
local PAGE_ENTRIES, MAX_KEYS = 2048, 4096

local entries, is_saved = {}, {} -- the latter has all the entries as its keys
local unsaved = 0 -- how many
local sum = {0, 0, 0, 0}
local libraries_read = '' -- how many libraries the server had when its saved entries were read

local retired = {} -- true by generation
local eras = {} -- by tenant
-- A stamp is too long for a Lua number. By its first 12 digits: ranges of its last four, each with
-- the time from which they are withdrawn.
local withdrawn = {}
local expiries = {} -- how many entries, by the first 10 digits of their tenant

local function from_hex(byte)
  return string.char(tonumber(byte, 16))
end

local function little_endian(digits)
  local number = 0
  for at = #digits - 1, 1, -2 do number = number * 256 + tonumber(sub(digits, at, at + 1), 16) end
  return number
end

local function withdraw(subject, skip, count, from_ms)
  local start, high = little_endian(sub(subject, 1, 4)), little_endian(sub(subject, 5, STAMP))
  start = start + skip
  local stop = start + math.min(count, MAX_KEYS)
  while stop > 0 do
    withdrawn[high] = withdrawn[high] or {}
    table.insert(withdrawn[high], {start, stop, from_ms})
    start, stop, high = 0, stop - 65536, high + 1
  end
end

-- See kvpact/protocol/expiries.py.
local function expire(subject, at_ms)
  for byte = 0, 7 do
    local bits = tonumber(sub(subject, STAMP + 2 * byte + 1, STAMP + 2 * byte + 2), 16)
    for n = 0, 7 do
      if bit.band(bits, 2 ^ n) > 0 then withdraw(subject, 8 * byte + n, 1, at_ms) end
    end
  end
end

-- As `Expiries.has_room_for`, but all entries of the log count towards what the tenants share.
local MOST_EXPIRIES, ASSURED, ASSURED_TIMES = 262144, 8, 3
local function has_room_for_expiry(tenant)
  local own = expiries[tenant and sub(tenant, 1, 10) or '0000000000'] or 0
  return own + 1 < MOST_EXPIRIES - #entries
    or (own < ASSURED and #entries < ASSURED_TIMES * MOST_EXPIRIES)
end

local function is_withdrawn(stamp, by_ms)
  local ranges = next(withdrawn) and withdrawn[tonumber(sub(stamp, 1, -5), 16)]
  if not ranges then return false end
  local low = tonumber(sub(stamp, -4), 16)
  for _, range in ipairs(ranges) do
    if range[1] <= low and low < range[2] and range[3] <= by_ms then return true end
  end
  return false
end

-- `tenancy` is a write's tenant and then its era, in decimal.
local function is_erased(tenancy)
  return tenancy and tonumber(sub(tenancy, TENANT + 1)) < (eras[sub(tenancy, 1, TENANT)] or 0)
end

local function is_revoked(stamp, generation, tenancy)
  return retired[generation] or is_erased(tenancy) or is_withdrawn(stamp, now_ms)
end

local function add(entry, its_sum)
  entries[#entries + 1], is_saved[entry], unsaved = entry, false, unsaved + 1
  for i = 1, 4 do sum[i] = bit.bxor(sum[i], tonumber(sub(its_sum, 8 * i - 7, 8 * i), 16)) end
  local kind, subject = sub(entry, 1, 16), sub(entry, 17, 48)
  if kind == RETIREMENT then
    retired[(string.gsub(subject, '..', from_hex))] = true
  elseif kind == WITHDRAWAL then
    withdraw(subject, 0, little_endian(sub(entry, 49)), 0)
  elseif sub(kind, 1, #EXPIRY) == EXPIRY then
    local tenant = sub(kind, #EXPIRY + 1) .. sub(entry, 61)
    expiries[tenant] = (expiries[tenant] or 0) + 1
    expire(subject, little_endian(sub(entry, 49, 60)))
  elseif kind == ERASURE then
    local tenant = sub(subject, 1, TENANT)
    eras[tenant] = math.max(eras[tenant] or 0, little_endian(sub(subject, TENANT + 1)))
  end
end

local function log_sum()
  return bit.tohex(sum[1]) .. bit.tohex(sum[2]) .. bit.tohex(sum[3]) .. bit.tohex(sum[4])
end

-- `arguments[2]` is entries, each followed by the sum of a log that has only it. 'saved' may follow.
-- Answers how many of the log's entries are not saved.
function requests.revoke(arguments)
  local words = arguments[2]
  for at = 1, #words, ENTRY + SUM do
    local entry = sub(words, at, at + ENTRY - 1)
    if is_saved[entry] == nil then add(entry, sub(words, at + ENTRY, at + ENTRY + SUM - 1)) end
    if arguments[3] == 'saved' and not is_saved[entry] then
      is_saved[entry], unsaved = true, unsaved - 1
    end
  end
  return unsaved
end

-- Answers a page of those.
function requests.unsaved()
  local page = {}
  for _, entry in ipairs(entries) do
    if not is_saved[entry] and #page < PAGE_ENTRIES then page[#page + 1] = entry end
  end
  return table.concat(page)
end

-- Answers the era of tenant `arguments[2]`.
function requests.era(arguments)
  return eras[arguments[2]] or 0
end

-- The arguments and the answer are those of `AskLog` and `LogPage`.
function requests.read_log(arguments)
  local skip, own = tonumber(arguments[3]), log_sum()
  local last = own == arguments[2] and 0 or math.min(skip + PAGE_ENTRIES, #entries)
  return {#entries, own .. table.concat(entries, '', skip + 1, last)}
end

-- `arguments[2]` may be a new value of `libraries_read`. Answers that, how many libraries there are
-- now, and how many entries are not saved.
function requests.log_state(arguments)
  libraries_read = arguments[2] or libraries_read
  local libraries = string.match(call('INFO', 'memory'), 'number_of_libraries:(%d+)')
  return {libraries_read, libraries, unsaved}
end
