-- Keeps a server that stands alone from serving plain keys that another has replaced.
--
-- Its address may lead to another server and come back, with nobody left to tell. It cannot dial
-- that address as a node does (see store/terms.py), so executors do, and say when. A term lasts
-- `term_ms` from the latest dial that came through, and its plain keys end with it. The next term
-- takes none for `newcomer_ms`, by when any other server's has ended.
--
-- Placed keys are written once, and need no term. Nor does the server's own IP address.

local term_ms, newcomer_ms = math.huge, 0 -- executors give those of timing.py
local dialled_ms -- the latest dial, or nil between terms
local writes_from_ms = 0
local movable_ms -- the latest dial of an address that may move
local may_move = false -- whether that came within a term of the latest of all
local plain_label -- nil while that is the label of placed keys too

local function is_plain(block)
  return sub(block, -1) == '}'
end

local function takes_plain_keys()
  return not may_move or (dialled_ms and now_ms >= writes_from_ms)
end

local function note_dial(at_ms, is_movable)
  if not dialled_ms then
    movable_ms, writes_from_ms = nil, is_movable and now_ms + newcomer_ms or 0
  end
  dialled_ms = math.max(math.min(at_ms, now_ms), dialled_ms or 0)
  if is_movable then movable_ms = dialled_ms end
  may_move = movable_ms ~= nil and dialled_ms - movable_ms <= term_ms
end

function follow_term()
  if dialled_ms and (has_stepped_back or now_ms - dialled_ms > term_ms) then
    dialled_ms = nil
    if may_move then plain_label = sub(redis.sha1hex(era .. ' plain ' .. calls), 1, STAMP) end
  end
  has_stepped_back = false
  if by_earlier_release then note_dial(now_ms, false) end -- its executors tell of no dial
end

-- A dial that began at `arguments[2]` or later, by this server's clock, has come through.
-- `arguments[3]` is 1 if its address may move, and the two lengths follow. Answers in how many
-- milliseconds plain keys are taken, and how many had passed since the dial before.
function requests.dialled(arguments)
  term_ms, newcomer_ms = tonumber(arguments[4]), tonumber(arguments[5])
  check_setup()
  local gap_ms = dialled_ms and now_ms - dialled_ms or term_ms
  note_dial(tonumber(arguments[2]), arguments[3] == '1')
  return {may_move and math.max(0, writes_from_ms - now_ms) or 0, gap_ms}
end
