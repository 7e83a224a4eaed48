-- Obeys the entries by which releases 0.10 and 0.11 gave stored writes an earlier time. This release
-- makes none. shortening.py has their formats.

local note_shortening, shortened_ms, blanketed_ms, end_of_0_10_ms

do
  local EXPIRY = '0900000000' -- the start of a tenant's id follows
  local CLOSING = '2800000000000000'
  local DEBT, BLANKET, RECEIPT = 'deff', 'ddff', 'dcff' -- in place of the top of an expiry's stamp
  local SLOTS_A_LIST, NO_TENANT, ALL_TENANTS = 256, '0000000000', 'ffffffffff'
  local SHORTEST_MS = 3000 -- that a blanket stays open, or a server that only some reach would fill the log
  local OFFER_GAP_MS = 1000 -- or a whole fleet would keep dialling a dead server

  local windows = {} -- by `window_of`: sets of 32 bits that do not overlap, by the time when they end
  local debts = {} -- by a block's name: when each call began, and the time that it gave
  local blankets = {} -- by the start of a tenant's id, and then by the first of some hash slots
  local open, closed_ms = {}, {} -- by the digest of a blanket's entry
  local offered_ms = 0

  -- The end of its block's id, which is the same at every place.
  local function name_in(key)
    local at = sub(key, 13, 13) == '}' and 30 or 25
    return sub(key, at, at + 15)
  end

  -- Of a write of release 0.10 only its key's life tells that, so it seems the older if it expires.
  local function born_ms(key)
    return tonumber(call('HGET', key, 'born')) or call('PEXPIRETIME', key) - BLOCK_LIFE_S * 1000
  end

  local function end_stamps(window, bits, from_ms)
    local sets = windows[window] or {}
    for at_ms, known in pairs(sets) do
      if at_ms <= from_ms then
        bits = bit.band(bits, bit.bnot(known))
      else
        known = bit.band(known, bit.bnot(bits))
        sets[at_ms] = known ~= 0 and known or nil
      end
    end
    if bits ~= 0 then sets[from_ms] = bit.bor(bits, sets[from_ms] or 0) end
    windows[window] = next(sets) and sets
  end

  local function add_blanket(entry, digest, called_ms, ends_ms)
    read_clock()
    local account = sub(entry, #EXPIRY + 1, 16) .. sub(entry, 61)
    local first, last = tonumber(sub(entry, 33, 40), 16), tonumber(sub(entry, 41, 48), 16)
    local blanket = {
      entry = entry, digest = digest, first = first, last = last,
      ends_ms = ends_ms, life_ms = math.max(ends_ms - called_ms, 0), added_ms = now_ms,
    }
    local own = blankets[account] or {}
    for at = first - first % SLOTS_A_LIST, math.min(last, HASH_SLOTS), SLOTS_A_LIST do
      own[at] = own[at] or {}
      table.insert(own[at], blanket)
    end
    blankets[account] = own
    if not closed_ms[digest] then open[digest] = blanket end
  end

  -- It is shown each new entry of the log, of any kind.
  function note_shortening(entry, digest)
    local kind, subject = sub(entry, 1, 16), sub(entry, 17, 48)
    if sub(kind, 1, #EXPIRY) == EXPIRY then
      local mark, at_ms = sub(subject, 13, STAMP), little_endian(sub(entry, 49, 60))
      local called_ms, rest = little_endian(sub(subject, 1, 12)), sub(subject, STAMP + 1)
      if mark == DEBT then
        debts[rest] = debts[rest] or {}
        table.insert(debts[rest], {called_ms, at_ms})
      elseif mark == BLANKET then
        add_blanket(entry, digest, called_ms, at_ms)
      elseif mark ~= RECEIPT then
        local high, low = first_stamp(subject)
        end_stamps(window_of(high, low), little_endian(sub(rest, 1, 8)), at_ms)
        end_stamps(window_of(high, low + 32), little_endian(sub(rest, 9)), at_ms)
      end
    elseif kind == CLOSING then
      local at_ms = little_endian(sub(entry, 49))
      closed_ms[subject], open[subject] = math.min(at_ms, closed_ms[subject] or at_ms), nil
    end
  end

  -- The earliest time that any blanket gives the write under a key, or one that is born there at
  -- `since_ms`.
  function blanketed_ms(key, tenancy, since_ms)
    local earliest_ms = math.huge
    if not next(blankets) then return earliest_ms end
    for _, account in ipairs({tenancy and sub(tenancy, 1, 10) or NO_TENANT, ALL_TENANTS}) do
      local slot = blankets[account] and slot_of(key)
      for _, each in ipairs(slot and blankets[account][slot - slot % SLOTS_A_LIST] or {}) do
        since_ms = since_ms or born_ms(key)
        if each.first <= slot and slot <= each.last and since_ms <= (closed_ms[each.digest] or since_ms) then
          earliest_ms = math.min(earliest_ms, math.max(each.ends_ms, since_ms + each.life_ms))
        end
      end
    end
    return earliest_ms
  end

  -- The earliest time that any entry gives the write under a key. With no `stamp`, that any debt or
  -- blanket does: those go by the key, and so would not reach a copy that is made now.
  function shortened_ms(key, tenancy, stamp)
    local earliest_ms = blanketed_ms(key, tenancy)
    local own = next(debts) and debts[name_in(key)]
    local since_ms = own and born_ms(key)
    for _, debt in ipairs(own or {}) do
      if since_ms <= debt[1] then earliest_ms = math.min(earliest_ms, debt[2]) end
    end
    if not (stamp and next(windows)) then return earliest_ms end
    local window, own_bit = bit_of(stamp)
    for at_ms, bits in pairs(windows[window] or {}) do
      if bit.band(bits, own_bit) ~= 0 then return math.min(earliest_ms, at_ms) end
    end
    return earliest_ms
  end

  -- Release 0.10 left `expires` empty, and gave the time only to the key. It is noted now, since
  -- RESTORE and MIGRATE begin a key's life anew.
  function end_of_0_10_ms(key)
    local ends_ms = call('PEXPIRETIME', key)
    if ends_ms < 0 then return math.huge end
    call('HSET', key, 'expires', string.format('%.0f', ends_ms))
    return ends_ms
  end

  -- Answers the entries of the blankets that the caller should try to close.
  function requests.open_blankets()
    read_clock()
    local due = {}
    if math.abs(now_ms - offered_ms) < OFFER_GAP_MS then return due end
    for _, blanket in pairs(open) do
      if math.abs(now_ms - blanket.added_ms) >= SHORTEST_MS then
        due[#due + 1], offered_ms = blanket.entry, now_ms
      end
    end
    return due
  end
end
