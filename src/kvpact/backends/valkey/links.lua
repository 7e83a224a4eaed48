-- Only the latest link of each rank may complete a write. See backends/serials.py.

local latest_links = bounded_table(32768) -- their numbers, by caller
local unmovable_links = bounded_table(32768) -- likewise, for those whose address cannot move

-- Link `arguments[3]` of caller `arguments[2]` has opened. The kind of its address may follow.
function requests.open(arguments)
  local caller, number = arguments[2], tonumber(arguments[3])
  latest_links.set(caller, math.max(number, latest_links.get(caller) or 0))
  if arguments[4] and arguments[4] ~= MOVABLE then unmovable_links.set(caller, number) end
  return 0
end

-- As `open`, and then a request. A caller that has been forgotten must open a new link.
function requests.on_link(arguments)
  local caller, number = arguments[2], tonumber(arguments[3])
  if latest_links.get(caller) ~= number then error({err = 'ERR this link has been replaced'}) end
  latest_links.set(caller, number)
  if unmovable_links.get(caller) == number then unmovable_call = calls end
  return requests[arguments[4]]({unpack(arguments, 4)})
end
