-- Only the latest link of each rank may complete a write. See backends/serials.py.

local latest_links = bounded_table(32768) -- their numbers, by caller

-- Link `arguments[3]` of caller `arguments[2]` has opened.
function requests.open(arguments)
  local caller, number = arguments[2], tonumber(arguments[3])
  latest_links.set(caller, math.max(number, latest_links.get(caller) or 0))
  return 0
end

-- As `open`, and then a request. A caller that has been forgotten must open a new link.
function requests.on_link(arguments)
  local caller, number = arguments[2], tonumber(arguments[3])
  if latest_links.get(caller) ~= number then error({err = 'ERR this link has been replaced'}) end
  latest_links.set(caller, number)
  return requests[arguments[4]]({unpack(arguments, 4)})
end
