-- Keeps a server that stands alone from serving plain keys that another has replaced.
--
-- Its address may lead to another server and come back, with nobody left to tell. It cannot dial
-- that address as a node does (see store/terms.py), so executors do, and say when. A term lasts
-- `term_ms` from the latest dial that came through, and its plain keys end with it. The next term
-- takes none for `newcomer_ms`, by when any other server's has ended.
--
-- Placed keys are written once, and need no term. Nor does the server's own IP address. But a dial
-- of that says nothing of where a name leads.

local MOVABLE, FIXED, OWN = '1', '0', 'own' -- kinds of address; 0.6 calls the last fixed too

local term_ms, newcomer_ms = math.huge, 0 -- executors give those of timing.py
local dialled_ms -- the latest dial, or nil between terms
local writes_from_ms = 0
local movable_ms -- the latest dial of an address that may move
local may_move = false -- whether that came within a term of the latest of all
local named_ms -- like `movable_ms`, but kept from term to term, until a dial says that it is fixed
local named_from_ms = 0 -- like `writes_from_ms`, for such an address that joins a running term
local unmovable_call -- the latest call that is known not to have come by such an address
local plain_label -- nil while that is the label of placed keys too
local doubted_ms -- when plain keys from before 0.6 were set aside, until an earlier replica calls

local function is_plain(block)
  return sub(block, -1) == '}'
end

local function takes_plain_keys()
  if now_ms < named_from_ms and not (before_0_6 or unmovable_call == calls) then return false end
  return not may_move or (dialled_ms and now_ms >= writes_from_ms)
end

local function drop_plain_keys()
  plain_label = sub(redis.sha1hex(era .. ' plain ' .. calls), 1, STAMP)
  named_ms, doubted_ms = nil, nil
end

local function note_dial(at_ms, kind)
  at_ms = math.min(at_ms, now_ms)
  if kind == MOVABLE then
    local has_lapsed = named_ms and now_ms - named_ms > term_ms
    if has_lapsed then drop_plain_keys() end
    if dialled_ms and (has_lapsed or not may_move) then named_from_ms = now_ms + newcomer_ms end
  end
  if not dialled_ms then
    movable_ms, writes_from_ms = nil, kind == MOVABLE and now_ms + newcomer_ms or 0
  end
  dialled_ms = math.max(at_ms, dialled_ms or 0)
  if kind == MOVABLE then movable_ms, named_ms = dialled_ms, dialled_ms end
  if kind == FIXED then named_ms = nil end
  may_move = movable_ms ~= nil and dialled_ms - movable_ms <= term_ms
end

-- Replicas from before 0.6 keep no term. If they are still at work here, their plain keys count.
local function hear_replica()
  if not (before_0_6 and doubted_ms) then return end
  read_clock()
  if now_ms - doubted_ms < newcomer_ms then plain_label, writes_from_ms = nil, 0 end
  doubted_ms = nil
end

function follow_term()
  if has_stepped_back then named_from_ms = math.min(named_from_ms, now_ms + newcomer_ms) end
  if dialled_ms and (has_stepped_back or now_ms - dialled_ms > term_ms) then
    dialled_ms = nil
    if may_move then drop_plain_keys() end
  end
  has_stepped_back = false
  if before_0_6 then note_dial(now_ms, FIXED) end -- its executors tell of no dial
end

-- A dial that began at `arguments[2]` or later, by this server's clock, has come through.
-- `arguments[3]` is the kind of its address, and the two lengths follow. Answers in how many
-- milliseconds plain keys are taken, and how many had passed since the dial before.
function requests.dialled(arguments)
  term_ms, newcomer_ms = tonumber(arguments[4]), tonumber(arguments[5])
  check_setup()
  local before_ms, from_ms = dialled_ms, 0
  if arguments[3] == MOVABLE and dialled_ms then before_ms = named_ms or movable_ms end
  note_dial(tonumber(arguments[2]), arguments[3])
  if may_move then from_ms = writes_from_ms end
  if arguments[3] == MOVABLE then from_ms = math.max(from_ms, named_from_ms) end
  return {math.max(0, from_ms - now_ms), before_ms and now_ms - before_ms or term_ms}
end
