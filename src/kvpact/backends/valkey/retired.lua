-- The generations that this server refuses. retirements.py keeps the servers' lists alike.

local retired, retired_list = {}, {}
local retired_sum = 0 -- of their hashes, by which an executor sees that it knows the same
local libraries_read = -1 -- how many libraries the server had when its marks were last read

-- `arguments[2]` is a new value of `libraries_read`, or ''. Generations follow.
function requests.retire(arguments)
  libraries_read = tonumber(arguments[2]) or libraries_read
  for at = 3, #arguments do
    local generation = arguments[at]
    if not retired[generation] then
      retired[generation], retired_list[#retired_list + 1] = true, generation
      retired_sum = (retired_sum + tonumber(sub(redis.sha1hex(generation), 1, 12), 16)) % 2 ^ 48
    end
  end
  return 0
end

-- Answers `libraries_read`, and then the list unless its sum is `arguments[2]`.
function requests.retired(arguments)
  if before_0_6 then pcall(check_setup) end -- all that an idle one asks; see term.lua
  if arguments[2] ~= '-1' then hear_replica() end -- that is a swap's question
  return {libraries_read, tonumber(arguments[2]) ~= retired_sum and retired_list or nil}
end
