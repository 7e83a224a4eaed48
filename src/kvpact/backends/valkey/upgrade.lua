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

-- Replicas of 0.2 must get through their opening questions, or they could not report a move.
requests['kvpact_d9457a2ce3ec bequests'] = function() return {0} end

-- They expect the server's load and capacity after the fourth number.
requests['kvpact_d9457a2ce3ec walk'] = function(arguments)
  local answer = requests.walk(arguments)
  for _ = 1, #answer > 1 and 2 or 0 do table.insert(answer, 5, 0) end
  return answer
end
