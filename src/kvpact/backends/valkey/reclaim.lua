-- How a server gets back the hash slots of an atomic migration that failed or was cancelled.
--
-- The source may have told the target to take over before it gave up, and Valkey does not record
-- whether it had. Then both own the slots until gossip settles it. So they stay in transit on the
-- source until the target concedes: it can no longer take over, and holds the source for their
-- owner. They then start empty, since the target may have had them for a while.
--
-- Executors carry the messages; see reclaim.py.

-- An import in one of these states has ended, or has yet to ask for the slots. A source that has
-- given up grants no more requests.
local CANNOT_TAKE_OVER = {
  ['waiting-for-ack'] = true, ['receiving-snapshot'] = true, ['waiting-for-paused'] = true,
  ['cleaning-up'] = true, failed = true, cancelled = true, success = true,
}

-- Answers, for each such migration, its name, its target's, and its slots that are still here.
function requests.failed_exports()
  check_setup(next(leaving) ~= nil)
  local answer = {}
  for name, export in pairs(atomic_migrations) do
    if is_open_export(export) and (export.state == 'failed' or export.state == 'cancelled') then
      local slots = {}
      each_range(export.slot_ranges, function(first, last)
        for slot = first, last do
          if owners[slot] == myself then slots[#slots + 1] = slot end
        end
      end)
      answer[#answer + 1] = {name, export.target_node, table.concat(slots, ' ')}
    end
  end
  return answer
end

-- The arguments are this server's name, the migration's, the source's, and the slots. Answers 1 or
-- 0. An import that is not listed has not begun, ended long ago, or ended with a restart.
function requests.concede(arguments)
  check_name(arguments[2])
  local import = atomic_migrations[arguments[3]]
  if import and not CANNOT_TAKE_OVER[import.state] then return 0 end
  for slot in string.gmatch(arguments[5], '%d+') do
    if owners[tonumber(slot)] ~= arguments[4] then return 0 end
  end
  return 1
end

-- The target of migration `arguments[2]` has conceded.
function requests.reclaim(arguments)
  check_setup() -- only slots that were seen to be leaving are emptied
  reclaimed[arguments[2]] = true
  check_setup(true)
  return 0
end
