-- Reads the blocks that releases up to 0.7 stored. labels.py says when they may be believed.
--
-- Such a block's key lacks the colon that ends today's. Its slices are as today. Its field `state`
-- holds a label, the published write's stamp or zeroes, and then any newer writes that were in doubt.

local find_earlier

do
  local TURN_MS = 5000 -- by when a sifter that has not called is taken for dead
  local KEYS_A_PAGE = 1000

  local UNREAD_SLOT = '2900000000000000' -- a kind of entry; see labels.py

  local is_sifted, sifter_heard_ms = false, nil
  local unread_slots, entries_read = {}, 0

  local function is_plain(key)
    return sub(key, -1) == '}'
  end

  local function is_in_unread_slot(key)
    for at = entries_read + 1, #entries do
      if sub(entries[at], 1, 16) == UNREAD_SLOT then unread_slots[little_endian(sub(entries[at], 49))] = true end
    end
    entries_read = #entries
    return next(unread_slots) and unread_slots[slot_of(key)]
  end

  -- Not if it is withdrawn, or hidden by a write that may have replaced it. Nor a copy of a shared
  -- prompt, whose stamp begins with 8 or more, and which a withdrawal of the original cannot name.
  local function stamp_in(state)
    local stamp = state and sub(state, STAMP + 1)
    return stamp and #stamp == STAMP and stamp ~= NO_STAMP and find(stamp, '^[0-7]') and stamp
  end

  -- As `find_any` in blocks.lua.
  function find_earlier(block)
    if not is_sifted then return end
    local key = sub(block, 1, -2)
    local fields = call('HMGET', key, 'state', 'generation', 'ways', 'sifted')
    local stamp, ways = stamp_in(fields[1]), fields[3]
    if not stamp or is_revoked(key, stamp, fields[2]) then return end
    if is_plain(key) and not fields[4] and is_in_unread_slot(key) then return end
    return key, stamp, ways and string.gsub(ways, '^(%dkvpact.*[^:])$', '%1:')
  end

  -- One caller sifts while the others wait.
  function requests.ask_to_sift()
    if is_sifted then return 'done' end
    local may = redis.acl_check_cmd
    if not (may('SCAN', '0') and may('PEXPIRETIME', 'kvpact:')) then return 'denied' end
    read_clock()
    if sifter_heard_ms and math.abs(now_ms - sifter_heard_ms) < TURN_MS then return 'wait' end
    sifter_heard_ms = now_ms
    return 'go'
  end

  function requests.end_sifting(arguments)
    sifter_heard_ms, is_sifted = nil, is_sifted or arguments[2] == 'done'
    return 0
  end

  -- `arguments[2]` is a cursor of SCAN. Answers the next, and then a line for each block that would
  -- be read and is not known to count: its key, state, generation in hex, and time of expiry. Last
  -- come the hash slots of the plain keys that the server has but does not show.
  function requests.earlier_blocks(arguments)
    read_clock()
    sifter_heard_ms = now_ms
    local page = call('SCAN', arguments[2], 'MATCH', 'kvpact:{*[^:]', 'COUNT', KEYS_A_PAGE)
    local lines, unread = {}, {}
    for _, key in ipairs(page[2]) do
      local fields = redis.pcall('HMGET', key, 'state', 'generation', 'sifted')
      if fields.err and is_plain(key) then unread[#unread + 1] = slot_of(key) end
      if stamp_in(fields[1]) and fields[2] and not fields[3] then
        local bytes = {string.byte(fields[2], 1, -1)}
        local generation = string.format(string.rep('%02x', #bytes), unpack(bytes))
        local expiry_ms = string.format('%.0f', call('PEXPIRETIME', key))
        lines[#lines + 1] = table.concat({key, fields[1], generation, expiry_ms}, ' ')
      end
    end
    return {page[1], table.concat(lines, '\n'), unread}
  end

  -- `arguments[2]` has keys, each with its state. One that has been written again since is spared.
  function requests.delete_earlier(arguments)
    for key, state in string.gmatch(arguments[2], '(%S+) (%S+)') do
      if redis.pcall('HGET', key, 'state') == state then call('DEL', key) end
    end
    return 0
  end

  -- Likewise. These count from now on, on whichever server they come to lie.
  function requests.keep_earlier(arguments)
    for key, state in string.gmatch(arguments[2], '(%S+) (%S+)') do
      if redis.pcall('HGET', key, 'state') == state then call('HSET', key, 'sifted', '') end
    end
    return 0
  end
end
