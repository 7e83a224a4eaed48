-- Ends the era if keys may have been put back from a backup.
--
-- RESTORE shows only in the counts of commands, and CONFIG RESETSTAT wipes those. So a reset is
-- taken for a RESTORE whenever one could do harm: if a backup may exist, and a write has since been
-- replaced or dropped. The call that does that sees the backup's signs, or the reset that hid them.
-- A cluster needs no such rule, since labels.lua gives the keys a new label before that write.

local BACKUPS = {'sync', 'psync', 'save', 'bgsave', 'bgrewriteaof', 'dump', 'migrate'}

local seen_restores, seen_counts = 0, nil
local has_been_reset -- in this era
local outdating -- the last two as they were at the era's latest such write, if it has had any
local saved_s -- when the server had last written its file, as the era began

local function read_files()
  local info = call('INFO', 'persistence')
  local is_writing = find(info, 'aof_enabled:1', 1, true) or find(info, '_in_progress:1', 1, true)
  return match(info, 'rdb_last_save_time:(%d+)'), is_writing
end

function forget_backups()
  has_been_reset, outdating, saved_s = false, nil, read_files()
end

local function outdate_backups()
  outdating = outdating or {}
  outdating.counts, outdating.after_reset = seen_counts, has_been_reset
end

-- For blocks that an earlier library has kept.
local function assume_outdated_backups()
  has_been_reset = true
  outdate_backups()
end

local function has_run(commands)
  for _, command in ipairs(commands) do
    if count_calls(outdating.counts, command) > 0 then return true end
  end
end

local function may_have_outdated_backup()
  if clustered or not outdating then return false end
  local last_saved_s, is_writing = read_files()
  return outdating.after_reset or is_writing or last_saved_s ~= saved_s or has_run(BACKUPS)
end

local function count_successes(used, command)
  return count_calls(used, command) - count_calls(used, command, 'failed')
end

function check_restores(used, was_reset)
  local restores = count_successes(used, 'restore')
  -- In a cluster, this is how any reshard's keys arrive.
  if not clustered then restores = restores + count_successes(used, 'restore-asking') end
  if restores ~= (was_reset and 0 or seen_restores) then era = nil end
  if was_reset and may_have_outdated_backup() then era = nil end
  seen_restores, seen_counts, has_been_reset = restores, used, has_been_reset or was_reset
end
