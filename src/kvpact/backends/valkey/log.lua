-- This server's copy of the log of revocations. kvpact/protocol/revocations.py has its rules and its format.
-- Everything is in hex here.

local RETIREMENT, WITHDRAWAL = '0100000000000000', '0200000000000000'
local ERASURE, EXPIRY = '0300000000000000', '0900000000' -- a tenant follows the latter
local UPGRADE, LIFE, CENSUS = '0700000000000000', '1400000000000000', '1500000000000000'
local CLOSING = '2800000000000000'
local SHARED_ERA = '1e00000000000000000000000000000000000000' -- with its tenant, EVERY_TENANT
local DEBT, BLANKET, RECEIPT = 'deff', 'ddff', 'dcff' -- in place of the top of an expiry's stamp
local ENTRY, SUM, TENANT = 64, 32, 24 -- characters
local PAGE_ENTRIES, MAX_KEYS = 2048, 4096

local entries, is_saved = {}, {} -- the latter has all the entries as its keys
local unsaved = 0 -- how many
local sum = {0, 0, 0, 0}

local retired = {} -- true by generation
local eras = {} -- by tenant
local shared_era = 0 -- the latest that has begun for all tenants
local bans = {} -- each retirement's and erasure's `entry`, and the time `at_ms` when it came here
-- A stamp is too long for a Lua number. By its first 12 digits, and then by a 32nd of its last four:
-- sets of 32 bits that do not overlap, by the time from which those stamps are withdrawn.
local withdrawn = {}
local debts = {} -- by name: when each call began, and the time that it gave
local lives, first_life = {}, '' -- by tenant and its length: the longest, and its entry
local upgrades, is_census_over = 0, false
local expiries, all_expiries = {}, 0 -- how many entries, by the first 10 digits of their tenant

local function from_hex(byte)
  return string.char(tonumber(byte, 16))
end

local function little_endian(digits)
  local number = 0
  for at = #digits - 1, 1, -2 do number = number * 256 + tonumber(sub(digits, at, at + 1), 16) end
  return number
end

-- Those of 32 stamps that `bits` names. The first is `low`, which 32 divides.
local function withdraw_bits(high, low, bits, from_ms)
  high, low = high + math.floor(low / 65536), low % 65536
  withdrawn[high] = withdrawn[high] or {}
  local sets = withdrawn[high][low / 32] or {}
  for at_ms, known in pairs(sets) do
    if at_ms <= from_ms then
      bits = bit.band(bits, bit.bnot(known))
    else
      known = bit.band(known, bit.bnot(bits))
      sets[at_ms] = known ~= 0 and known or nil
    end
  end
  if bits ~= 0 then sets[from_ms] = bit.bor(bits, sets[from_ms] or 0) end
  withdrawn[high][low / 32] = next(sets) and sets
end

local function first_stamp(subject)
  return little_endian(sub(subject, 5, STAMP)), little_endian(sub(subject, 1, 4))
end

local function withdraw(subject, count)
  local high, start = first_stamp(subject)
  local stop = start + math.min(count, MAX_KEYS)
  for low = start - start % 32, stop - 1, 32 do
    withdraw_bits(high, low, 2 ^ math.min(stop - low, 32) - 2 ^ math.max(start - low, 0), 0)
  end
end

-- See kvpact/protocol/expiries.py.
local function expire(subject, at_ms)
  local high, low = first_stamp(subject)
  withdraw_bits(high, low, little_endian(sub(subject, STAMP + 1, STAMP + 8)), at_ms)
  withdraw_bits(high, low + 32, little_endian(sub(subject, STAMP + 9)), at_ms)
end

-- See kvpact/protocol/debts.py. No server pays one: it stays in force, for backups too.
local function add_debt(subject, at_ms)
  local name = sub(subject, STAMP + 1)
  debts[name] = debts[name] or {}
  table.insert(debts[name], {little_endian(sub(subject, 1, 12)), at_ms})
end

-- The earliest time that any debt or blanket gives the write under a key.
local function owed_ms(key, tenancy)
  local own, earliest_ms = next(debts) and debts[name_in(key)], blanketed_ms(key, tenancy)
  local since_ms = own and born_ms(key)
  for _, debt in ipairs(own or {}) do
    if since_ms <= debt[1] then earliest_ms = math.min(earliest_ms, debt[2]) end
  end
  return earliest_ms
end

-- As `Lives` has it. `tenant` is empty for the calls that name none.
local function life_of(tenant)
  local nobody = string.rep('0', TENANT)
  local own = lives[tenant == '' and nobody .. '00000000' or tenant .. '0c000000']
  return own or lives[nobody .. '01000000'] or {ms = 0, entry = first_life}
end

-- As `Expiries.has_room_for`.
local MOST_EXPIRIES, ASSURED, ASSURED_TIMES = 262144, 8, 3
local function has_room_for_expiry(tenant)
  local own = expiries[account_of(tenant)] or 0
  return own + 1 < MOST_EXPIRIES - all_expiries
    or (own < ASSURED and #entries < ASSURED_TIMES * MOST_EXPIRIES)
end

-- From when on the log withdraws a stamp.
local function withdrawn_ms(stamp)
  local windows = next(withdrawn) and withdrawn[tonumber(sub(stamp, 1, -5), 16)]
  if not windows then return math.huge end
  local low = tonumber(sub(stamp, -4), 16)
  for at_ms, bits in pairs(windows[math.floor(low / 32)] or {}) do
    if bit.band(bits, bit.lshift(1, low % 32)) ~= 0 then return at_ms end
  end
  return math.huge
end

-- When the log ends a write, whatever its key says.
local function logged_end_ms(key, stamp, tenancy)
  return math.min(withdrawn_ms(stamp), owed_ms(key, tenancy))
end

-- `tenancy` is a write's tenant and then its era, in decimal.
local function is_erased(tenancy)
  return tenancy and tonumber(sub(tenancy, TENANT + 1)) < (eras[sub(tenancy, 1, TENANT)] or 0)
end

local function is_revoked(key, stamp, generation, tenancy)
  return retired[generation] or is_erased(tenancy) or logged_end_ms(key, stamp, tenancy) <= now_ms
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
  elseif sub(kind, 1, #EXPIRY) == EXPIRY then
    local account, mark = sub(kind, #EXPIRY + 1) .. sub(entry, 61), sub(subject, 13, STAMP)
    local at_ms = little_endian(sub(entry, 49, 60))
    if mark == DEBT then
      add_debt(subject, at_ms)
    elseif mark == BLANKET then
      add_blanket(entry, its_sum, account, little_endian(sub(subject, 1, 12)), at_ms)
    elseif mark ~= RECEIPT then
      expiries[account], all_expiries = (expiries[account] or 0) + 1, all_expiries + 1
      expire(subject, at_ms)
    end
  elseif kind == CLOSING then
    close_blanket(subject, little_endian(sub(entry, 49)))
  elseif kind == ERASURE then
    local tenant = sub(subject, 1, TENANT)
    eras[tenant] = math.max(eras[tenant] or 0, little_endian(sub(subject, TENANT + 1)))
  elseif sub(entry, 1, #SHARED_ERA) == SHARED_ERA then
    shared_era = math.max(shared_era, little_endian(sub(subject, TENANT + 1)))
  elseif kind == LIFE then
    local life = {ms = little_endian(sub(entry, 49)), entry = entry}
    if life.ms >= (lives[subject] or life).ms then lives[subject] = life end
    if first_life == '' then first_life = entry end
  elseif kind == CENSUS then
    is_census_over = true
  elseif kind == UPGRADE then
    upgrades = upgrades + 1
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

-- Answers those of the entries in the arguments that the log has.
function requests.known(arguments)
  local found = {}
  for at = 2, #arguments do
    if is_saved[arguments[at]] ~= nil then found[#found + 1] = arguments[at] end
  end
  return table.concat(found)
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

  -- Answers when this copy of the log was begun. It may lack any erasure from before that.
  function requests.began()
    return began_s
  end
end

-- Answers the entry with the life of tenant `arguments[2]`, or else any that shows that lives are kept.
function requests.life(arguments)
  return life_of(arguments[2]).entry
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
