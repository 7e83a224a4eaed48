-- Who writes a block that several offloads want to. The rules are those of node/index/claims.py: the
-- first to ask writes, and the others wait for its verdict. A rival that goes quiet may be overtaken
-- until its write is complete. From then on it may have been reported `stored`, so those who cannot
-- wait any longer fail, until it counts as stuck.
--
-- All this only saves work. If it is forgotten, a block may get two writes, and both are kept.
--
-- A *ticket* names one offload's write of one block. It is also the write's stamp, unless the write
-- is a copy, which has its original's. An offload's tickets are consecutive.

-- Two offloads may each wait for the other, so the lower ticket has more patience with a complete
-- write and less with a claim. A server sees progress only when a batch has arrived in full.
local OVERTAKE_LOWER_MS, OVERTAKE_HIGHER_MS = 400, 700
local GIVE_UP_LOWER_MS, GIVE_UP_HIGHER_MS = 1250, 500
local STUCK_MS = 7000 -- without progress; leaves time to store the block within promise 2's 10 s
local AWAITED_MS = 2250 -- of silence, after which no reader waits; an open offload holds each 1 s

-- By block: the latest writer that has claimed it, and the latest whose complete write awaits its
-- verdict. Each is a `ticket` and the time `since_ms`.
local claims, doubts = bounded_table(16384), bounded_table(16384)

-- By offload: when a rank last claimed or sent a block, and when one last did anything at all.
local progress_ms, heard_ms = bounded_table(4096), bounded_table(4096)

-- This is one of two neighbouring numbers for all of an offload's tickets.
local function offload_of(ticket)
  return tonumber(sub(ticket, 1, STAMP - 4), 16)
end

local function is_rival(writer, ticket)
  return writer and math.abs(offload_of(writer.ticket) - offload_of(ticket)) > 1
end

-- How long ago `times` last noted a writer's offload.
local function age_ms(times, writer)
  local offload, latest_ms = offload_of(writer.ticket), writer.since_ms
  for near = offload - 1, offload + 1 do latest_ms = math.max(latest_ms, times.get(near) or 0) end
  return math.abs(now_ms - latest_ms)
end

-- Holds do not count, since a replica that has lost its majority sends them for as long as it lives.
local function is_stuck(writer)
  return age_ms(progress_ms, writer) >= STUCK_MS
end

-- `stored` may be reported before its verdict arrives, because readers wait for that. So in a cluster
-- a doubt is also a key, which goes wherever the hash slot does. It lasts until its writer is stuck.
local DOUBT = 'doubt'

local function begin_doubt(block, ticket)
  doubts.set(block, {ticket = ticket, since_ms = now_ms})
  if not clustered then return end
  call('HSET', block .. DOUBT, 'ticket', ticket)
  call('PEXPIRE', block .. DOUBT, STUCK_MS)
end

-- Here and in `end_doubt` the key may have moved ahead of its write, and is then left to expire.
local function renew_doubt(block, ticket)
  local writer = clustered and doubts.get(block)
  if writer and writer.ticket == ticket then
    redis.pcall('PEXPIRE', block .. DOUBT, STUCK_MS - age_ms(progress_ms, writer))
  end
end

-- Whether a reader of an absent block should wait for a verdict.
local function is_awaited(block)
  local writer = doubts.get(block)
  if not writer then return clustered and call('EXISTS', block .. DOUBT) == 1 end
  return age_ms(heard_ms, writer) < AWAITED_MS and not is_stuck(writer)
end

-- Why a write of an absent block may not begin, or become complete.
local function objection(block, ticket)
  local rival = doubts.get(block)
  if not is_rival(rival, ticket) or is_stuck(rival) then return end
  local patience_ms = ticket < rival.ticket and GIVE_UP_LOWER_MS or GIVE_UP_HIGHER_MS
  return age_ms(progress_ms, rival) < patience_ms and RIVAL_WRITE or GIVE_UP
end

-- Whether to wait for another offload that has claimed the block.
local function yields(block, ticket)
  local rival = claims.get(block)
  if not is_rival(rival, ticket) then return false end
  local patience_ms = ticket < rival.ticket and OVERTAKE_LOWER_MS or OVERTAKE_HIGHER_MS
  return age_ms(progress_ms, rival) < patience_ms
end

local function step_aside(writers, block, ticket)
  local writer = writers.get(block)
  if writer and writer.ticket == ticket then writers.remove(block) end
end

local function end_doubt(block, ticket)
  step_aside(doubts, block, ticket)
  if clustered and redis.pcall('HGET', block .. DOUBT, 'ticket') == ticket then
    call('DEL', block .. DOUBT)
  end
end
