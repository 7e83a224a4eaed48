-- Which copies this server serves. wire/stamps.py has the rules.
--
-- A purge cannot look through all keys, so a copy counts only if its stamp has a pass that this
-- server has given since it last purged that block. One that comes with a hash slot has none.

local purges = {}

do -- Lua allows 200 local names at a time
  local PASSES, PASS = 2 ^ 23, 6 -- with the bit that marks a copy, it fills so many characters
  local PURGE_MS = 1000
  local ID, NAME = 32, 24 -- characters; a block has its name in common with its copies
  local EVERY_BLOCK, MAX_NAMES = string.rep('0', ID), 65536

  local first, purged_ms -- the pass after n purges is worked out from `first` and n
  local count = 0
  local of_every_block, of_name, names = 0, {}, 0 -- the numbers of the last such purges

  -- The library may have taken the place of one that purged a moment ago.
  local function begin()
    if not first then first, purged_ms = tonumber(sub(era, 1, PASS), 16), now_ms end
  end

  function purges.have_dropped(block, stamp)
    local given = tonumber(sub(stamp, 1, PASS), 16) - PASSES
    if given < 0 then return false end
    begin()
    local after = (given - 1 - first) % (PASSES - 1)
    return after > count or after < (of_name[sub(block, -NAME)] or of_every_block)
  end

  function purges.pass_to_give()
    begin()
    purged_ms = math.min(purged_ms, now_ms) -- the clock may have been set back
    return now_ms - purged_ms >= PURGE_MS and (first + count) % (PASSES - 1) + 1 or 0
  end

  -- `arguments[2]` is the blocks' ids, end to end. It answers with the cluster's servers, since the
  -- caller may not know of them all.
  function requests.purge(arguments)
    check_setup()
    begin()
    count, purged_ms = count + 1, now_ms
    for stop = ID, #arguments[2], ID do
      local name = sub(arguments[2], stop - NAME + 1, stop)
      names, of_name[name] = names + (of_name[name] and 0 or 1), count
    end
    if arguments[2] == EVERY_BLOCK or names > MAX_NAMES then
      of_every_block, of_name, names = count, {}, 0
    end
    return clustered and call('CLUSTER', 'NODES') or ''
  end
end
