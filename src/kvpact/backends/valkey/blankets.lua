-- What the blankets in the log do to this server's writes. blankets.py has the rules.

local add_blanket, close_blanket, blanketed_ms

do
  local SLOTS_A_LIST, ALL_TENANTS = 256, 'ffffffffff'
  local SHORTEST_MS = 3000 -- that one stays open, or a server that only some reach would fill the log
  local OFFER_GAP_MS = 1000 -- or a whole fleet would keep dialling a dead server

  local lists = {} -- by account, and then by the first of some hash slots
  local open, closed_ms = {}, {} -- by the digest of a blanket's entry
  local offered_ms = 0

  function add_blanket(entry, digest, account, called_ms, ends_ms)
    read_clock()
    local first, last = tonumber(sub(entry, 33, 40), 16), tonumber(sub(entry, 41, 48), 16)
    local blanket = {
      entry = entry, digest = digest, first = first, last = last,
      ends_ms = ends_ms, life_ms = math.max(ends_ms - called_ms, 0), added_ms = now_ms,
    }
    local own = lists[account] or {}
    for at = first - first % SLOTS_A_LIST, math.min(last, HASH_SLOTS), SLOTS_A_LIST do
      own[at] = own[at] or {}
      table.insert(own[at], blanket)
    end
    lists[account] = own
    if not closed_ms[digest] then open[digest] = blanket end
  end

  function close_blanket(digest, at_ms)
    closed_ms[digest], open[digest] = math.min(at_ms, closed_ms[digest] or at_ms), nil
  end

  -- The earliest time that any gives the write under a key, or one that is born there at `since_ms`.
  function blanketed_ms(key, tenancy, since_ms)
    local earliest_ms = math.huge
    if not next(lists) then return earliest_ms end
    for _, account in ipairs({account_of(tenancy), ALL_TENANTS}) do
      local slot = lists[account] and slot_of(key)
      for _, each in ipairs(slot and lists[account][slot - slot % SLOTS_A_LIST] or {}) do
        since_ms = since_ms or born_ms(key)
        if each.first <= slot and slot <= each.last and since_ms <= (closed_ms[each.digest] or since_ms) then
          earliest_ms = math.min(earliest_ms, math.max(each.ends_ms, since_ms + each.life_ms))
        end
      end
    end
    return earliest_ms
  end

  -- Answers the entries of those that the caller should try to close.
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
