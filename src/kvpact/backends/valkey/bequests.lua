-- How blocks keep counting when their hash slot moves.
--
-- A server that loses a slot keeps a bequest: the slot's label, and a time at which no copy bore
-- it. A key with that label was current then, so it still is unless some server has written in the
-- slot since. The heir therefore takes the label only once every other server has vouched that it
-- has not, and will not for a moment. Otherwise the slot starts empty, which is safe.
--
-- Executors carry the messages; see bequests.py. Terms read 'slot label time slot label time'. A
-- time is the giver's, and `shift_ms` turns it into one on this server's clock that is no later.

local BEQUEST_LIFE_MS = 60000 -- once it has been handed out
local HANDOUT_GAP_MS = 100 -- every executor asks, and one carrier is enough

local handed_out_ms = 0

local function each_term(terms, shift_ms, act)
  for slot, label, since_ms in string.gmatch(terms, '(%d+) (%S+) (%d+)') do
    act(tonumber(slot), label, since_ms + shift_ms)
  end
end

local function is_unwritten(slot, since_ms)
  return whole_since_ms <= since_ms and (slot_written_ms[slot] or 0) <= since_ms
end

local function check_name(name)
  check_setup(true) -- a slot's departure may be known by gossip alone
  if name ~= myself then error({err = 'ERR another server of the cluster was meant'}) end
end

-- Relabels the slots that have stayed, or they would be emptied when this server next gets keys.
local function sweep()
  for slot = period.swept or 0, 16383 do
    if is_served(slot) and not disown_copies(slot) then return end
    period.swept = slot + 1
  end
end

-- Answers 1 if it is worth asking again soon, and then each heir's name with its terms.
-- `arguments[2]` is 'urgent' if the caller cannot leave them to another.
function requests.bequests(arguments)
  check_setup(next(leaving) ~= nil)
  local is_due = arguments[2] == 'urgent' or math.abs(now_ms - handed_out_ms) >= HANDOUT_GAP_MS
  local by_heir = {}
  for slot, bequest in pairs(is_due and bequests or {}) do
    bequest.asked_ms = bequest.asked_ms or now_ms
    if math.abs(now_ms - bequest.asked_ms) > BEQUEST_LIFE_MS then bequests[slot] = nil end
    local terms = by_heir[bequest.heir] or {}
    terms[#terms + 1] = string.format('%d %s %d', slot, bequest.label, bequest.since_ms)
    by_heir[bequest.heir], handed_out_ms = terms, now_ms
  end
  local function is_unswept() return period ~= first_period and period.swept ~= 16384 end
  if is_due and is_unswept() and not next(leaving) then
    check_setup(true)
    sweep()
    handed_out_ms = now_ms
  end
  local answer = {(next(bequests) or next(leaving) or is_unswept()) and 1 or 0}
  for heir, terms in pairs(by_heir) do answer[#answer + 1] = {heir, table.concat(terms, ' ')} end
  return answer
end

-- `arguments[2]` is terms that need not be carried again.
function requests.settled(arguments)
  check_setup()
  each_term(arguments[2], 0, function(slot, label)
    if bequests[slot] and bequests[slot].label == label then bequests[slot] = nil end
  end)
  return 0
end

function requests.clock()
  read_clock()
  return now_ms
end

-- The arguments are this server's name, `shift_ms`, the terms, and for how long it is not to write
-- in their slots. Answers the slots for which it cannot vouch.
function requests.vouch(arguments)
  check_name(arguments[2])
  local doubted = {}
  each_term(arguments[4], arguments[3], function(slot, _, since_ms)
    if is_unwritten(slot, since_ms) then
      barred_until_ms[slot] = now_ms + arguments[5]
    else
      doubted[#doubted + 1] = slot
    end
  end)
  return doubted
end

-- The arguments are this server's name, `shift_ms`, the terms, the giver's name, and the time until
-- which the others' word holds. A slot that one of them doubted has the label '-'. Answers the
-- slots that are to be offered again.
function requests.inherit(arguments)
  check_name(arguments[2])
  local later, fresh, in_time = {}, new_label(), now_ms < tonumber(arguments[6])
  each_term(arguments[4], arguments[3], function(slot, label, since_ms)
    if owners[slot] == arguments[5] then -- it has yet to arrive
      later[#later + 1] = slot
    elseif label == '-' or not is_served(slot) or not is_unwritten(slot, since_ms) then
      awaited_ms[slot] = nil
    elseif in_time and may_work() then
      relabel(slot, fresh, label)
      awaited_ms[slot], any_moves = nil, true
    else
      later[#later + 1], awaited_ms[slot] = slot, awaited_ms[slot] and now_ms
    end
  end)
  return later
end
