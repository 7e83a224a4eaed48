/* One block with two copies, on five nodes in three racks. It follows node/copy/pairs.py,
 * keys/seconds.py and executor/transfer/seconds.py.
 *
 * A rack may be lost with all its blocks: once the block is `stored`, and again whenever no node
 * counts it as short of a copy. Its nodes are evicted, or come back empty. The range may move.
 * All adopt a map at once, since handover.pml has the nodes and ranks that lag.
 *
 * Checked: some node always has the block, and a read that no fault or map interrupts finds it.
 */
#define NODES 5
#define NONE 7
#define RACK(n) ((n) / 2)  /* the succession is 0, 1, 2, 3, 4 */
#define IN(set, n) ((set) >> (n) & 1)
#define FIRST(set) ((set) & 1 -> 0 : ((set) & 2 -> 1 : ((set) & 4 -> 2 : ((set) & 8 -> 3 : ((set) & 16 -> 4 : NONE)))))
#define APART(set, n) ((set) & ~(3 << 2 * RACK(n)))

byte has, up = 31, members = 31, listed, owner, second, losses, moves;
byte confirmed[NODES];  /* the keepers that each node knows to have the block */
byte awaited;           /* that have yet to tell the owner that they owe it nothing */
byte to_ask;            /* by the reader */
bit stored, went_on;
hidden byte n, first, rest;

#define KEEPERS (1 << owner | 1 << second)
#define LACKING(me) (KEEPERS & ~confirmed[me] & ~(1 << (me)))
#define IS_SHORT(me) (IN(has, me) && LACKING(me))
#define NONE_IS_SHORT (!(IS_SHORT(0) || IS_SHORT(1) || IS_SHORT(2) || IS_SHORT(3) || IS_SHORT(4)))

inline one_a_rack(result, among) {
  rest = among; first = FIRST(rest); rest = APART(rest, first);
  result = (1 << first | 1 << FIRST(rest)) & 31
}

inline begin_read() { to_ask = listed; went_on = 0 }

inline begin_refill() {
#ifndef OWNER_NEVER_SAYS_IT_REFILLS
  one_a_rack(awaited, members); awaited = awaited & ~(1 << owner)
#else
  skip
#endif
}

inline new_map() {
#ifdef SECOND_IN_ANY_RACK
  rest = members & ~(1 << owner);
#else
  rest = APART(members, owner);
#endif
  second = FIRST(rest);
  for (n : 0 .. NODES - 1) { confirmed[n] = 0 }
  listed = listed & members & ~(1 << owner);
  begin_read()
}

proctype node(byte me) {
end:
  do
  /* It offers the block to a keeper. */
  :: d_step { stored && IN(has, me) && IN(LACKING(me) & up, owner) ->
       has = has | 1 << owner; confirmed[me] = confirmed[me] | 1 << owner }
  :: d_step { stored && IN(has, me) && IN(LACKING(me) & up, second) ->
       has = has | 1 << second; confirmed[me] = confirmed[me] | 1 << second }
  /* It reports a stray, deletes it, and reports that it is clean. */
  :: d_step { IN(has & ~KEEPERS & ~listed, me) -> listed = listed | 1 << me; begin_read() }
#if defined(STRAY_GOES_UNLISTED)
  :: d_step { IN(has & ~KEEPERS, me) && !LACKING(me) -> has = has & ~(1 << me) }
#elif defined(STRAY_GOES_UNCONFIRMED)
  :: d_step { IN(has & ~KEEPERS & listed, me) -> has = has & ~(1 << me) }
#else
  :: d_step { IN(has & ~KEEPERS & listed, me) && !LACKING(me) -> has = has & ~(1 << me) }
#endif
  :: d_step { IN(listed & up & (~has | KEEPERS), me) -> listed = listed & ~(1 << me); begin_read() }
  /* It tells the owner that it owes nothing, or is found silent. */
  :: d_step { IN(awaited, me) && !(IN(has, me) && IN(LACKING(me), owner)) ->
       awaited = awaited & ~(1 << me) }
  /* Its rack is lost. */
  :: d_step { stored && IN(up, me) && losses < 2 && (!losses && !moves || NONE_IS_SHORT) ->
       losses++; up = APART(up, me); has = has & up; assert(has);
#ifndef LOSS_GOES_UNNOTICED
       for (n : 0 .. NODES - 1) { confirmed[n] = confirmed[n] & (IN(up, n) -> up : 0) }
#endif
       begin_read() }
  :: d_step { IN(members & ~up, me) ->
       up = up | 1 << me;
       if :: me == owner -> begin_refill() :: else fi;
       begin_read() }
  /* The dead are evicted, and it inherits the range if that was theirs. */
  :: d_step { members != up && IN(up, me) ->
       members = up;
       if :: !IN(up, owner) -> owner = me; begin_refill() :: else fi;
       new_map() }
  :: d_step { stored && !moves && members == up && IN(up, me) && me != owner ->
       moves++; listed = listed | 1 << owner; owner = me; begin_refill(); new_map() }
  od
}

/* The holders, then the owner, and then perhaps the first living nodes of two racks. */
proctype reader() {
end:
  do
  :: d_step { stored ->
       n = (to_ask -> FIRST(to_ask) : owner);
       assert(to_ask || !went_on);
       if
       :: IN(has, n) -> begin_read()
       :: !IN(has, n) && to_ask -> to_ask = to_ask & ~(1 << n)
       :: !IN(has, n) && !to_ask ->
          went_on = 1;
          if
          :: !IN(up, owner) -> one_a_rack(to_ask, APART(up, owner))
#ifdef HEIRS_RACK_IS_NOT_ASKED
          :: IN(up, owner) && awaited -> one_a_rack(to_ask, APART(up, owner))
#else
          :: IN(up, owner) && awaited -> one_a_rack(to_ask, up & ~(1 << owner))
#endif
          :: else
          fi
       fi }
  od
}

init {
  atomic {
    select (owner : 0 .. NODES - 1);
    skip;
    d_step { new_map() }
#ifdef STORED_BEFORE_THE_COPY
    has = 1 << owner;
#else
    has = KEEPERS;
#endif
    stored = 1;
    run node(0); run node(1); run node(2); run node(3); run node(4); run reader()
  }
}
