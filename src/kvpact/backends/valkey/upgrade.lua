-- Takes over the labels under which an earlier release's library kept blocks. See upgrade.py.

-- `arguments[2]` is the keys of blocks on which that library has just begun write `arguments[3]`.
function requests.inherit(arguments)
  local is_first = calls == 1 -- or else this library began those writes itself
  check_setup()
  for block in string.gmatch(arguments[2], '%S+') do
    local state = redis.pcall('HGET', block, 'state')
    if is_first and type(state) == 'string' then
      inherited_labels[slot_of(block)] = sub(state, 1, STAMP)
    end
    redis.pcall('DEL', block, block .. arguments[3]) -- fails if the slot has just left
  end
  if is_first then -- those blocks may be as old as the process
    era_began_ms = now_ms - 1000 * (match(call('INFO', 'server'), 'uptime_in_seconds:(%d+)') + 1)
  end
  return 0
end

-- Release 0.3 asks this while it sees the library of 0.2. No slot is given a label that way.
function requests.lacks_label()
  return -1
end
