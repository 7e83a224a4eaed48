-- An export that is cancelled, or fails, just as its target takes over leaves two owners until
-- gossip has settled it. What the source changed in that time would be lost, and by a new label the
-- rest of the slot too. So it changes nothing until an executor has asked the target (see
-- cancels.py), or gossip has had its time.

local cancels = {} -- its `changing_call` is the latest call that may change a block

do
  local GOSSIP_MS = 2000

  local unsure, seen = {}, {} -- by the name of the export

  local function is_over(export)
    return math.abs(now_ms - export.seen_ms) > GOSSIP_MS
  end

  -- `exports` has the fields of each in the log that has ended without success.
  function cancels.note(exports)
    local before = seen
    seen = {}
    for _, fields in ipairs(exports) do
      seen[fields.name] = true
      if not before[fields.name] and now_ms - 1000 * (fields.last_update_time + 1) < GOSSIP_MS then
        local slots = {}
        for first, last in string.gmatch(fields.slot_ranges, '(%d+)%-?(%d*)') do
          for slot = tonumber(first), tonumber(last) or tonumber(first) do slots[slot] = true end
        end
        unsure[fields.name] = {slots = slots, fields = fields, seen_ms = now_ms}
      end
    end
  end

  function cancels.hold_up(slot)
    for name, export in pairs(unsure) do
      if is_over(export) then unsure[name] = nil elseif export.slots[slot] then return true end
    end
  end

  -- Forgets the exports that the arguments name. Answers each other's name, target and slots.
  function requests.cancelled(arguments)
    for at = 2, #arguments do unsure[arguments[at]] = nil end
    local answer = {}
    for name, export in pairs(unsure) do
      if not is_over(export) then
        answer[#answer + 1] = {name, export.fields.target_node, export.fields.slot_ranges}
      end
    end
    return answer
  end
end
