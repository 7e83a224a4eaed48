-- Which blocks count in each hash slot of a cluster, although their keys may have been copied.
--
-- A migration that is abandoned leaves copies of keys on another server, and a later one can bring
-- them into service. The library runs only when called, and cannot tell afterwards which keys went
-- where. So it trusts none of that, and keeps one rule: a server never writes in a slot under a
-- label that a copy may bear. Before such a write, the keys that are here get a new label.
--
-- A block's state starts with its label, and counts only if that is its slot's. At first every
-- slot's label is the era.

local WORK_A_CALL = 20000 -- about 20 ms; a slot is one unit
local WORK_A_KEY = 4

local labels -- by slot, where not just `era`
local period -- lasts until this server next sends keys away; then it has `ended_ms`
local labelled_in, first_period -- by slot, the period in which it got its label; for the others
local serial = 0
local work_left, work_call = 0, nil

local CRC = {}
for byte = 0, 255 do
  local crc = byte * 256
  for _ = 1, 8 do crc = crc < 32768 and crc * 2 or bit.bxor(crc * 2, 0x11021) end
  CRC[byte] = crc
end

local last_block, last_slot

local function slot_of(block)
  if block ~= last_block then
    local tag, crc, xor = match(block, '{(.-)}'), 0, bit.bxor
    for i = 1, #tag do
      crc = xor(crc % 256 * 256, CRC[xor((crc - crc % 256) / 256, string.byte(tag, i))])
    end
    last_block, last_slot = block, crc % 16384
  end
  return last_slot
end

local function new_label()
  serial = serial + 1
  return sub(redis.sha1hex(era .. serial), 1, STAMP)
end

local function end_period(at_ms)
  period.ended_ms, period = at_ms, {}
end

local function forget_labels()
  labels, labelled_in, period = {}, {}, {}
  first_period = period
end

-- The time after which copies that bear the slot's label may have been made, if any may have.
local function copied_after_ms(slot)
  return (labelled_in[slot] or first_period).ended_ms
end

-- On its own, this empties the slot.
local function set_label(slot, label)
  labels[slot], labelled_in[slot] = label, period
end

-- Whether this call has time to relabel another slot.
local function may_work()
  if work_call ~= calls then work_left, work_call = WORK_A_CALL, calls end
  return work_left > 0
end

-- The blocks that count in the slot, and those that bear `inherited`, get a label that no copy has.
local function relabel(slot, label, inherited)
  local own, keys = labels[slot] or era, call('CLUSTER', 'GETKEYSINSLOT', slot, 2147483647)
  for _, key in ipairs(keys) do
    local state = find(key, '^kvpact:{.*[%x}]$') and call('HGET', key, 'state')
    local old = state and sub(state, 1, STAMP)
    if state and (old == own or old == inherited) then
      call('HSET', key, 'state', label .. sub(state, STAMP + 1))
    end
  end
  set_label(slot, label)
  work_left = work_left - 1 - WORK_A_KEY * #keys
end

-- Makes sure that no copy bears the slot's label. False if this call has no time for that.
local function disown_copies(slot)
  if not copied_after_ms(slot) then return true end
  if not may_work() then return false end
  period.label = period.label or new_label()
  relabel(slot, period.label)
  return true
end
