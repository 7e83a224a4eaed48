-- Which copies this server serves. wire/stamps.py has the rules.
--
-- A purge cannot look through all keys, so a copy counts only while its stamp has the present pass.
-- One that comes from another server, with its hash slot, does not.

local purges = {}

do -- Lua allows 200 local names at a time
  local PASSES, PASS = 2 ^ 23, 6 -- with the bit that marks a copy, it fills so many characters
  local PURGE_MS = 1000

  local copy_pass, purged_ms

  -- The library may have taken the place of one that purged a moment ago.
  local function present_pass()
    if not copy_pass then
      copy_pass, purged_ms = tonumber(sub(era, 1, PASS), 16) % (PASSES - 1) + 1, now_ms
    end
    return copy_pass
  end

  function purges.have_dropped(stamp)
    local marked = tonumber(sub(stamp, 1, PASS), 16)
    return marked >= PASSES and marked - PASSES ~= present_pass()
  end

  function purges.pass_to_give()
    present_pass()
    purged_ms = math.min(purged_ms, now_ms) -- the clock may have been set back
    return now_ms - purged_ms >= PURGE_MS and copy_pass or 0
  end

  -- Answers with the cluster's servers, since the caller may not know of them all.
  function requests.purge()
    check_setup()
    copy_pass, purged_ms = present_pass() % (PASSES - 1) + 1, now_ms
    return clustered and call('CLUSTER', 'NODES') or ''
  end
end
