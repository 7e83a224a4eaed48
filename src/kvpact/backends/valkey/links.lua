-- Only the latest link of each rank is served. See backends/serials.py.
--
-- A library that has been loaded anew knows no link. So a rank must open another, and thereby brings
-- what it knows of the log before it reads or writes again.

local latest_links = bounded_table(32768) -- their numbers, by caller

-- Link `arguments[3]` of caller `arguments[2]` has opened.
function requests.open(arguments)
  local caller, number = arguments[2], tonumber(arguments[3])
  latest_links.set(caller, math.max(number, latest_links.get(caller) or 0))
  return log_sum()
end

-- As `open`, and then the caller's date and a request.
function requests.on_link(arguments)
  local caller, number = arguments[2], tonumber(arguments[3])
  if latest_links.get(caller) ~= number then error({err = 'ERR this link has been replaced'}) end
  latest_links.set(caller, number)
  callers_ms = tonumber(arguments[4])
  return requests[arguments[5]]({unpack(arguments, 5)})
end
