-- Which processes have answered under the names of the cluster's other servers.

local TESTIMONY_LIFE_MS = 3600 * 1000 -- so that the drift between two servers' clocks stays small
local PASSED_OVER = 'passed over' -- in place of a process
local members = {} -- by name
local addresses = {} -- by name, of each primary that has been listed and not passed over since
local unlisted_ms = {} -- by name, when one of those was first found not to be listed any more

local function note_addresses(nodes)
  local listed = {}
  for name, address, flags in string.gmatch('\n' .. nodes, '\n(%x+) (%S*:%d+)@%S* (%S+)') do
    listed[name] = true
    if flags == 'master' or flags == 'master,nofailover' then addresses[name] = address end
  end
  for name in pairs(addresses) do
    unlisted_ms[name] = not listed[name] and (unlisted_ms[name] or now_ms) or nil
  end
end

local function note(name, process, earlier_ms)
  local member = members[name] or {reached_ms = earlier_ms}
  if member.process ~= process then
    member = {process = process, since_ms = now_ms, other_ms = member.reached_ms}
  end
  members[name], member.reached_ms = member, now_ms
  return member
end

local function displaced_ago_ms(member)
  if member.process == PASSED_OVER then return math.max(0, now_ms - member.reached_ms) end
  if not member.other_ms or now_ms - member.since_ms > TESTIMONY_LIFE_MS then return -1 end
  return math.max(0, now_ms - member.other_ms)
end

-- An executor has reached process `arguments[3]` under the cluster name `arguments[2]`. Answers how
-- many milliseconds ago another process was last reached under that name, or -1.
--
-- At an upgrade, `arguments[4]` is what the earlier library answered.
function requests.witness(arguments)
  read_clock()
  local ago_ms = tonumber(arguments[4] or -1)
  return displaced_ago_ms(note(arguments[2], arguments[3], ago_ms >= 0 and now_ms - ago_ms or nil))
end

-- Slots are about to be taken with the word of only the members in `arguments[2]`. Any other may be
-- running still, and hold them: those in `arguments[3]`, and any that the cluster has forgotten. So
-- each counts as displaced, and will be emptied if it is reached again.
function requests.pass_over(arguments)
  read_clock()
  for name in string.gmatch(arguments[3], '%x+') do members[name] = members[name] or {} end
  for name in pairs(addresses) do members[name] = members[name] or {} end
  for name in pairs(members) do
    if not find(arguments[2], name, 1, true) then
      note(name, PASSED_OVER)
      addresses[name] = nil
    end
  end
  return 0
end

-- Answers the name and address of each that may hold slots, though the cluster may have removed it.
-- If `arguments[2]` is given, each also has for how many milliseconds that has been known here.
function requests.holders(arguments)
  read_clock()
  local answer = {}
  for name, address in pairs(addresses) do
    local removed_ms = arguments[2] and math.abs(now_ms - (unlisted_ms[name] or now_ms))
    answer[#answer + 1] = {name, address, removed_ms}
  end
  return answer
end

-- Answers the name of each member that has been displaced, with how many milliseconds ago.
function requests.displaced()
  read_clock()
  local answer = {}
  for name, member in pairs(members) do
    local ago_ms = displaced_ago_ms(member)
    if ago_ms >= 0 then answer[#answer + 1] = {name, ago_ms} end
  end
  return answer
end
