-- At most one server of a cluster holds each hash slot, whatever Valkey says of its owner.
--
-- A server serves a slot only while it both owns and holds it. To hold it, it draws a ticket, has
-- every other member yield the slot, and takes it. Yielding also voids a member's own ticket for
-- the slot, so of two that try at once, at most one succeeds. The last holder passes its label on,
-- so the blocks that have moved go on counting. Executors carry the messages: see handover.py.

local turns -- by slot, how often it has been yielded
local yielded -- by slot, what went to which ticket, since any number of executors may ask
local unconfirmed -- true by slot, if it is held only on the word of an earlier release's library
local deferred -- by slot, the set of verdicts that came while the slot was on its way out

function forget_slots()
  labels, uncopied, turns, yielded, unconfirmed, deferred = {}, {}, {}, {}, {}, {}
  plain_label = nil
end

local function ticket_for(slot)
  return era .. (turns[slot] or 0)
end

local function is_wanted(slot)
  return owned[slot] and (not labels[slot] or unconfirmed[slot])
end

-- Answers 1 if it holds any slot, its epoch, and then each ticket with the slots that it is for.
function requests.wanted()
  check_setup(true)
  local by_ticket, answer = {}, {next(labels) and 1 or 0, own_epoch}
  for slot in pairs(owned) do
    if is_wanted(slot) then
      local ticket = ticket_for(slot)
      by_ticket[ticket] = by_ticket[ticket] or {}
      table.insert(by_ticket[ticket], slot)
    end
  end
  for ticket, slots in pairs(by_ticket) do answer[#answer + 1] = {ticket, slots} end
  return answer
end

local SOUND = 'sound' -- says of a label that no outdated key bears it, not even in a file

-- A label, the step, block and stamp of each verdict that has yet to be applied, and perhaps SOUND.
local function legacy_of(slot)
  local words = {labels[slot]}
  for _, verdict in pairs(deferred[slot] or {}) do
    words[#words + 1] = table.concat(verdict, ' ')
  end
  if not unconfirmed[slot] then words[#words + 1] = SOUND end
  return table.concat(words, ' ')
end

-- The arguments are the asking server's epoch, its ticket, the slots, and perhaps how many
-- milliseconds ago this server was displaced. Answers the slots that are refused, and each slot that
-- has a legacy, with that legacy.
--
-- Of two owners, Valkey will keep the one with the higher epoch. A server that cannot serve now
-- yields everything. It vouches for its labels only if all that it lacks is a working cluster, as
-- one does that has just been removed.
function requests.yield(arguments)
  local is_well = pcall(check_setup, true)
  local vouches = era and (is_well or down_at_call == calls)
  if vouches and arguments[5] then vouches = now_ms - era_began_ms <= tonumber(arguments[5]) end
  local epoch, ticket, refused, legacies = tonumber(arguments[2]), arguments[3], {}, {}
  for word in string.gmatch(arguments[4], '%d+') do
    local slot = tonumber(word)
    if is_well and owned[slot] and own_epoch >= epoch then
      refused[#refused + 1] = slot
    else
      if labels[slot] then yielded[slot] = vouches and {ticket, legacy_of(slot)} or nil end
      labels[slot], deferred[slot], turns[slot] = nil, nil, (turns[slot] or 0) + 1
      if yielded[slot] and yielded[slot][1] == ticket then
        legacies[#legacies + 1] = {slot, yielded[slot][2]}
      end
    end
  end
  return {refused, legacies}
end

local function defer(slot, step, block, stamp)
  deferred[slot] = deferred[slot] or {}
  deferred[slot][step .. block .. stamp] = {step, block, stamp}
end

-- The arguments are a ticket, and a line for each slot that all have yielded to it: the slot, and
-- its legacy if there is one. Answers how many lines it had time for.
--
-- A sound label goes on as it is, even if the slot is already leaving again. An earlier release's
-- must end here, since a file of its last holder may have outdated keys that bear it.
function requests.take(arguments)
  check_setup(true)
  local lines = 0
  for word, label, verdicts in string.gmatch(arguments[3], '(%d+) ?(%x*)([^\n]*)') do
    if not has_time_to_relabel() then break end
    local slot = tonumber(word)
    local is_sound = not labels[slot] and sub(verdicts, -#SOUND) == SOUND
    if (is_wanted(slot) or is_sound) and ticket_for(slot) == arguments[2] then
      if is_sound then
        labels[slot], uncopied[slot] = label, nil
      else
        relabel(slot, labels[slot] or (label ~= '' and label))
      end
      unconfirmed[slot] = nil
      for step, block, stamp in string.gmatch(verdicts, '(%S+) (%S+) (%S+)') do
        defer(slot, step, block, stamp)
      end
    end
    lines = lines + 1
  end
  return lines
end

forget_slots()
