-- Finds a block's writes by its name, at whatever places they lie on this server.
--
-- The index is read from the keys when it is first needed, and the library adds those that it makes.
-- It counts only while nothing has happened that brings keys in another way.

local note_key, keys_named, catch_up_names

do
  local KEYS_A_TURN, TURN_GAP_MS = 4096, 15
  local CHECKED_KEYS = 3
  local SPARE_NAMES = 65536 -- Valkey does not say what it evicts, so an index only grows

  local current, coming -- the latter is still being read
  local turn_ms = 0

  -- Only the first few of the name's keys are checked, and go to the end if they exist. So the work
  -- does not grow with their number, and those that are gone are still dropped faster than they come.
  local function add(index, key)
    local name, keys = name_in(key), key .. ' '
    local listed = index.keys[name] or ''
    if find(listed, keys, 1, true) then return end
    for _ = 1, CHECKED_KEYS do
      local stop = find(listed, ' ', 1, true)
      if not stop then break end
      if redis.pcall('EXISTS', sub(listed, 1, stop - 1)) ~= 0 then keys = sub(listed, 1, stop) .. keys end
      listed = sub(listed, stop + 1)
    end
    if not index.keys[name] then index.count = index.count + 1 end
    index.keys[name] = listed .. keys
  end

  -- One that nobody has renewed in time is dropped.
  local function with(index, key)
    if not index or index.count > 2 * index.limit then return nil end
    add(index, key)
    return index
  end

  function note_key(key)
    current, coming = with(current, key), with(coming, key)
  end

  function keys_named(name)
    return string.gmatch(current.keys[name] or '', '%S+')
  end

  -- It speaks for none while keys are leaving for a server that has none yet, and so is not asked.
  local function own_slots()
    local nodes = '\n' .. call('CLUSTER', 'NODES')
    for target in string.gmatch(nodes, '%->%-(%x+)') do
      if not find(nodes, '\n' .. target .. '[^\n]-connected %d') then return '' end
    end
    return string.match(nodes, 'myself[^\n]- connected([^\n%[]*)')
  end

  -- What changes with each failover, RESTORE, migration or upgrade; and the server's hash slots.
  local function circumstances()
    local info, slots = call('INFO', 'replication', 'commandstats'), clustered and own_slots() or ''
    local facts = {upgrades, string.match(info, 'master_replid:(%x+)')}
    for _, command in ipairs({'_restore', '_restore%-asking', '|resetstat', '|syncslots'}) do
      facts[#facts + 1] = string.match(info, command .. ':(%S+)') or ''
    end
    return table.concat(facts, ' ') .. slots, slots
  end

  local function read_on(visit)
    local page = call('SCAN', coming.cursor, 'MATCH', 'kvpact:{*', 'COUNT', KEYS_A_TURN, 'TYPE', 'hash')
    for _, key in ipairs(page[2]) do
      add(coming, key)
      visit(key)
    end
    coming.cursor, coming.limit, turn_ms = page[1], coming.limit + 2 * #page[2], now_ms
    if page[1] == '0' then current, coming = coming, nil end
  end

  -- Reads some more keys if need be, and shows each to `visit`. Returns the server's hash slots once
  -- `keys_named` may be used.
  function catch_up_names(visit)
    local facts, slots = circumstances()
    if current and current.facts ~= facts then current = nil end
    if not current or current.count > current.limit then
      if not coming or coming.facts ~= facts then
        coming = {facts = facts, keys = {}, count = 0, limit = SPARE_NAMES, cursor = '0'}
      end
      if math.abs(now_ms - turn_ms) >= TURN_GAP_MS then read_on(visit) end
    end
    return current and slots
  end
end
