-- Who writes a block that several `if_absent` offloads want to. The rules are those of
-- store/claims.py: the first to ask writes, and the others wait for its verdict. A rival that goes
-- quiet may be overtaken until its write is complete. From then on it may have been reported
-- `stored`, so those who cannot wait any longer fail, until it counts as stuck.

-- As in codes.py, and jobs.py for MOVED, ASK_AGAIN and GIVE_UP.
local STAGED, STORED, HIT, ABSENT, RIVAL_WRITE = '\1', '\2', '\3', '\4', '\5'
local RETIRED, MOVED, CANCELLED, ASK_AGAIN, GIVE_UP = '\8', '\9', '\15', '\254', '\255'

-- Two offloads may each wait for the other, so the lower stamp has more patience with a complete
-- write and less with a claim. A server sees progress only when a batch has arrived in full.
local OVERTAKE_LOWER_MS, OVERTAKE_HIGHER_MS = 400, 700
local GIVE_UP_LOWER_MS, GIVE_UP_HIGHER_MS = 1250, 500
local STUCK_MS = 7000 -- without progress; leaves time to store the block within promise 2's 10 s

local TIME = 13 -- characters
local ENTRY = STAMP + TIME -- a write in doubt: its stamp, and when it became complete
local NO_STAMP = string.rep('0', STAMP)

-- A table that keeps at least its `size` most recently set entries, and at most twice as many.
local function bounded_table(size)
  local newer, older, count = {}, {}, 0
  return {
    get = function(key) return newer[key] or older[key] end,
    set = function(key, value)
      if not newer[key] then
        if count == size then newer, older, count = {}, newer, 0 end
        count = count + 1
      end
      newer[key] = value
    end,
  }
end

-- By offload: when a rank last claimed or sent a block, and when one last did anything at all.
local progress_ms, heard_ms = bounded_table(4096), bounded_table(4096)

-- An offload's stamps are consecutive, so this is one of two neighbouring numbers for all of them.
local function offload_of(stamp)
  return tonumber(sub(stamp, 1, STAMP - 4), 16)
end

local function are_rivals(stamp, other)
  return math.abs(offload_of(stamp) - offload_of(other)) > 1
end

-- How long ago `times` last noted an offload. `write` is an entry, or a bare stamp.
local function age_ms(times, write)
  local offload, latest_ms = offload_of(write), tonumber(sub(write, STAMP + 1)) or 0
  for near = offload - 1, offload + 1 do latest_ms = math.max(latest_ms, times.get(near) or 0) end
  return math.abs(now_ms - latest_ms)
end

-- Holds do not count, since a replica that has lost its majority sends them for as long as it lives.
local function is_stuck(write)
  return age_ms(progress_ms, write) >= STUCK_MS
end

-- Why an `if_absent` write may not be made, or become complete, in a block's present state.
local function objection(stamp, published, in_doubt)
  for at = 1, #in_doubt, ENTRY do
    local rival = sub(in_doubt, at, at + ENTRY - 1)
    if are_rivals(stamp, rival) and not is_stuck(rival) then
      local quiet_ms = age_ms(progress_ms, rival)
      -- A rival that is rewriting the block leaves it here whether it is stored or fails.
      if published ~= NO_STAMP and quiet_ms < GIVE_UP_HIGHER_MS then return HIT end
      local patience_ms = stamp < rival and GIVE_UP_LOWER_MS or GIVE_UP_HIGHER_MS
      return quiet_ms < patience_ms and RIVAL_WRITE or GIVE_UP
    end
  end
  if published ~= NO_STAMP and in_doubt == '' then return HIT end
end

-- Whether to wait for the offload that has claimed a block, if any has.
local function yields_to(claimant, stamp)
  if not claimant or not are_rivals(stamp, claimant) then return false end
  local patience_ms = stamp < claimant and OVERTAKE_LOWER_MS or OVERTAKE_HIGHER_MS
  return age_ms(progress_ms, claimant) < patience_ms
end
