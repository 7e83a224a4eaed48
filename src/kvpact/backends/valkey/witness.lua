-- Which processes have answered under the names of the cluster's other servers.

local TESTIMONY_LIFE_MS = 3600 * 1000 -- so that the drift between two servers' clocks stays small
local members = {} -- by name

-- An executor has reached process `arguments[3]` under the cluster name `arguments[2]`. Answers how
-- many milliseconds ago another process was last reached under that name, or -1.
--
-- At an upgrade, `arguments[4]` is what the earlier library answered.
function requests.witness(arguments)
  read_clock()
  local name, process, ago_ms = arguments[2], arguments[3], tonumber(arguments[4] or -1)
  local member = members[name] or {reached_ms = ago_ms >= 0 and now_ms - ago_ms or nil}
  if member.process ~= process then
    member = {process = process, since_ms = now_ms, other_ms = member.reached_ms}
  end
  members[name], member.reached_ms = member, now_ms
  if not member.other_ms or now_ms - member.since_ms > TESTIMONY_LIFE_MS then return -1 end
  return math.max(0, now_ms - member.other_ms)
end
