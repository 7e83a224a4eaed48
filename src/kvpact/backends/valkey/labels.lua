-- Which blocks count in each hash slot. A block's state starts with a label, and counts only if
-- that is its slot's. A server that stands alone has one slot, 0.
--
-- A migration that is abandoned leaves copies of keys on another server, and a later one can bring
-- them into service. The library runs only when called, and cannot tell afterwards which keys went
-- where. So it keeps one rule: no write is completed or dropped under a label that a copy may bear.
-- Before that, the keys that are here get a new label. Every copy that counts is thus up to date.
--
-- A file is a copy too, whose keys can be migrated back in. But it outdates only by a plain write or
-- a drop, so other writes need not follow each snapshot with new labels.

local KEYS_A_CALL = 5000 -- to relabel, which takes about 20 ms

local labels -- by slot, for those that this server holds; see handover.lua
local uncopied -- true by slot, if no key can have been copied since it got its label
local unsaved = {} -- true by slot, if no file can have been written since then
local label_count = 0

local CRC = {}
for byte = 0, 255 do
  local crc = byte * 256
  for _ = 1, 8 do crc = crc < 32768 and crc * 2 or bit.bxor(crc * 2, 0x11021) end
  CRC[byte] = crc
end

local last_block, last_slot

local function slot_of(block)
  if not clustered then return 0 end
  if block ~= last_block then
    local tag, crc, xor = match(block, '{(.-)}'), 0, bit.bxor
    for i = 1, #tag do
      crc = xor(crc % 256 * 256, CRC[xor((crc - crc % 256) / 256, string.byte(tag, i))])
    end
    last_block, last_slot = block, crc % 16384
  end
  return last_slot
end

local complete = bounded_table(16384) -- the keys of the latest writes that have been in doubt here

local relabelled_keys, relabelling_call = 0, nil

local function has_time_to_relabel()
  if relabelling_call ~= calls then relabelled_keys, relabelling_call = 0, calls end
  return relabelled_keys < KEYS_A_CALL
end

local seen_files, files_call

-- Every snapshot but SAVE's begins with a fork. An append-only file can be copied at any time.
local function follow_files()
  if files_call == calls then return end
  local info = call('INFO', 'persistence', 'stats')
  local files = match(info, 'total_forks:%d+') .. match(info, 'rdb_saves:%d+')
  if files ~= seen_files or find(info, 'aof_enabled:1', 1, true) then unsaved = {} end
  seen_files, files_call = files, calls
end

-- Gives the slot a label that no copy bears. The blocks that bear `old`, if any, go on counting.
local function relabel(slot, old)
  follow_files()
  label_count = label_count + 1
  local new = sub(redis.sha1hex(era .. label_count), 1, STAMP)
  local keys = old and call('CLUSTER', 'GETKEYSINSLOT', slot, 2147483647) or {}
  for _, key in ipairs(keys) do
    local state = find(key, '^kvpact:{.*[%x}]$') and redis.pcall('HGET', key, 'state')
    if type(state) == 'string' and sub(state, 1, STAMP) == old then
      call('HSET', key, 'state', new .. sub(state, STAMP + 1))
      for at = 2 * STAMP + 1, #state, ENTRY do
        complete.set(key .. sub(state, at, at + STAMP - 1), true)
      end
    end
  end
  labels[slot], uncopied[slot], unsaved[slot] = new, true, true
  relabelled_keys = relabelled_keys + #keys
end

-- Makes sure that no copy bears the label of the block's slot. False if this call has no time left.
local function disown_copies(block, is_drop)
  if not clustered then return true end
  local slot, replaces = slot_of(block), is_drop or is_plain(block)
  if replaces then follow_files() end
  if uncopied[slot] and (unsaved[slot] or not replaces) then return true end
  if not (is_drop or has_time_to_relabel()) then return false end
  relabel(slot, labels[slot])
  return true
end
