-- This server's copy of the log of revocations. kvpact/protocol/revocations.py has its rules and its format.
-- Everything is in hex here.

local RETIREMENT, WITHDRAWAL, ERASURE = '0100000000000000', '0200000000000000', '0300000000000000'
local SHARED_ERA = '1e00000000000000000000000000000000000000' -- with its tenant, EVERY_TENANT
local ENTRY, SUM, TENANT = 64, 32, 24 -- characters
local PAGE_ENTRIES, MAX_KEYS = 2048, 4096

local entries, is_saved = {}, {} -- the latter has all the entries as its keys
local unsaved = 0 -- how many
local sum = {0, 0, 0, 0}

local retired = {} -- true by generation
local eras = {} -- by tenant
local shared_era = 0 -- the latest that has begun for all tenants
local bans = {} -- each retirement's and erasure's `entry`, and the time `at_ms` when it came here
local withdrawn = {} -- by `window_of`: a bit for each stamp

local function from_hex(byte)
  return string.char(tonumber(byte, 16))
end

local function withdraw(subject, count)
  local high, start = first_stamp(subject)
  local stop = start + math.min(count, MAX_KEYS)
  for low = start - start % 32, stop - 1, 32 do
    local window, bits = window_of(high, low), 2 ^ math.min(stop - low, 32) - 2 ^ math.max(start - low, 0)
    withdrawn[window] = bit.bor(bits, withdrawn[window] or 0)
  end
end

local function is_withdrawn(stamp)
  if not next(withdrawn) then return false end
  local window, own_bit = bit_of(stamp)
  return bit.band(withdrawn[window] or 0, own_bit) ~= 0
end

-- `tenancy` is a write's tenant and then its era, in decimal.
local function is_erased(tenancy)
  return tenancy and tonumber(sub(tenancy, TENANT + 1)) < (eras[sub(tenancy, 1, TENANT)] or 0)
end

local function is_revoked(key, stamp, generation, tenancy)
  return retired[generation] or is_erased(tenancy) or is_withdrawn(stamp)
    or shortened_ms(key, tenancy, stamp) <= now_ms
end

local function add(entry, its_sum)
  entries[#entries + 1], is_saved[entry], unsaved = entry, false, unsaved + 1
  for i = 1, 4 do sum[i] = bit.bxor(sum[i], tonumber(sub(its_sum, 8 * i - 7, 8 * i), 16)) end
  local kind, subject = sub(entry, 1, 16), sub(entry, 17, 48)
  if kind == RETIREMENT or kind == ERASURE then
    read_clock()
    bans[#bans + 1] = {entry = entry, at_ms = now_ms}
  end
  if kind == RETIREMENT then
    retired[(string.gsub(subject, '..', from_hex))] = true
  elseif kind == WITHDRAWAL then
    withdraw(subject, little_endian(sub(entry, 49)))
  elseif kind == ERASURE then
    local tenant = sub(subject, 1, TENANT)
    eras[tenant] = math.max(eras[tenant] or 0, little_endian(sub(subject, TENANT + 1)))
  elseif sub(entry, 1, #SHARED_ERA) == SHARED_ERA then
    shared_era = math.max(shared_era, little_endian(sub(subject, TENANT + 1)))
  else
    note_shortening(entry, its_sum)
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
  for at = #entries, 1, -1 do
    if #page == math.min(unsaved, PAGE_ENTRIES) then break end
    if not is_saved[entries[at]] then page[#page + 1] = entries[at] end
  end
  return table.concat(page)
end

-- Answers the bans that have come in the last `arguments[2]` milliseconds.
function requests.recent_bans(arguments)
  read_clock()
  local page = {}
  for at = #bans, math.max(#bans - PAGE_ENTRIES + 1, 1), -1 do
    if bans[at].at_ms < now_ms - arguments[2] then break end
    page[#page + 1] = bans[at].entry
  end
  return table.concat(page)
end

-- That a new write gets.
local function era_of(tenant)
  return math.max(eras[tenant] or 0, shared_era)
end

-- Answers the era of tenant `arguments[2]`.
function requests.era(arguments)
  return era_of(arguments[2])
end

do
  local began_s = tonumber(call('TIME')[1])
  local may_be_backup = find(call('INFO', 'keyspace'), 'keys=', 1, true) ~= nil

  -- Answers when this copy of the log was begun. It may lack any erasure from before that.
  function requests.began()
    return began_s
  end

  -- Answers 1 if the server had keys then, until it is given `arguments[2]`. See restarts.py.
  function requests.needs_other_logs(arguments)
    may_be_backup = may_be_backup and not arguments[2]
    return may_be_backup and 1 or 0
  end
end

-- The arguments and the answer are those of `AskLog` and `LogPage`.
function requests.read_log(arguments)
  local skip, own = tonumber(arguments[3]), log_sum()
  local last = own == arguments[2] and 0 or math.min(skip + PAGE_ENTRIES, #entries)
  return {#entries, own .. table.concat(entries, '', skip + 1, last)}
end

do
  local MERGED_AT, MOST_MERGED = 32, 256 -- libraries
  -- By name, the libraries that need not be read: how many entries each has, or 0 if it is not to be merged.
  local sizes = {}
  local read_at = '' -- the state in which all of the server's libraries were among them

  -- The arguments are names, each followed by its size, or by nothing once it is deleted.
  function requests.saved_as(arguments)
    for at = 2, #arguments, 2 do sizes[arguments[at]] = tonumber(arguments[at + 1]) end
    return 0
  end

  -- Answers those of the names in the arguments that have to be read.
  function requests.unread(arguments)
    local names = {}
    for at = 2, #arguments do
      if not sizes[arguments[at]] then names[#names + 1] = arguments[at] end
    end
    return names
  end

  -- Answers small libraries, once there are many. Only one caller hears of each.
  function requests.to_merge()
    local small, names, total = {}, {}, 0
    for name, size in pairs(sizes) do
      if 0 < size and size < PAGE_ENTRIES / 2 then small[#small + 1] = name end
    end
    for _, name in ipairs(#small >= MERGED_AT and small or {}) do
      if #names == MOST_MERGED or total >= PAGE_ENTRIES then break end
      names[#names + 1], total, sizes[name] = name, total + sizes[name], 0
    end
    return names
  end

  -- `arguments[2]` may be a new value of `read_at`. Answers that, the present state of the
  -- libraries, and how many entries are not saved.
  function requests.log_state(arguments)
    read_at = arguments[2] or read_at
    local info = call('INFO', 'memory', 'commandstats')
    local loads = string.match(info, 'function|load:%S+') or ''
    return {read_at, string.match(info, 'number_of_libraries:(%d+)') .. loads, unsaved}
  end
end
