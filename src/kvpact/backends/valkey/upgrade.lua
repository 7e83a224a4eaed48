-- Takes over the labels under which kvpact 0.2's library keeps blocks. See upgrade.py.
--
-- Only the first era does, and only until its first write, which a later change of label would lose.

local function is_inheriting()
  check_setup()
  return eras == 1 and not has_written
end

-- Answers 1 if the slot `arguments[2]` may still be given a label, and 0 if it has one. Answers -1
-- if no slot may.
function requests.lacks_label(arguments)
  if not is_inheriting() then return -1 end
  return inherited_labels[tonumber(arguments[2])] and 0 or 1
end

-- `arguments[2]` is the keys of blocks on which the old library has just begun write `arguments[3]`.
function requests.inherit(arguments)
  local is_open = is_inheriting()
  for block in string.gmatch(arguments[2], '%S+') do
    local slot, state = slot_of(block), redis.pcall('HGET', block, 'state')
    if is_open and not inherited_labels[slot] then
      inherited_labels[slot] = type(state) == 'string' and sub(state, 1, STAMP) or era
    end
    redis.pcall('DEL', block, block .. arguments[3]) -- fails if the slot has just left
  end
  if is_open then -- those blocks may be as old as the process
    era_began_ms = now_ms - 1000 * (match(call('INFO', 'server'), 'uptime_in_seconds:(%d+)') + 1)
  end
  return 0
end
