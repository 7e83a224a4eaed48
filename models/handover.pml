/* One block, while its range changes owner among three nodes. It follows cluster/node/handover.py,
 * cluster/map/shares.py and executor/transfer/detours.py.
 *
 * Maps are numbered as they are made. Each names the owner, and lists the earlier owners until
 * they report that they have nothing left. Nodes and ranks adopt maps when they like, and a node
 * may be up to LAG maps behind. A node gives a block that its map assigns elsewhere to the owner,
 * and deletes it once that is confirmed. Messages may be late, and nodes restart at any time.
 *
 * Checked: some node always has a stored block, and a reload that begins with any map finds it.
 * In two cases it may miss until the nodes have caught up: if a node is several maps behind, and
 * if the writer's map was so old that the range had left its node and come back since.
 */
#define NODES 3
#define NONE 255
#define IN(set, v) ((set) >> (v) & 1)
#define OWNS(n) (owner[map[n]] == (n))
#define TAKES_WRITES(n) (OWNS(n) || leaving[n])
#define ALL_HAVE(v) (map[0] + 1 > (v) && map[1] + 1 > (v) && map[2] + 1 > (v))

byte owner[MAPS], current;
byte listed;                    /* the earlier maps whose owners may still have the block */
byte map[NODES], saved[NODES];  /* the map that a node goes by, and the one in its volume */
bit leaving[NODES];             /* it has lost the range, but the new owner may not know that */
bit staged[NODES], has[NODES], stored;
byte returned_in;               /* a map that the writer lacked, and that gave the range back */

/* On their way, each with the map that it was sent under: a block, its confirmation, a report. */
byte hand[NODES] = NONE, handed[NODES] = NONE, report[NODES] = NONE;

hidden byte v;

#ifdef TAKER_IGNORES_MAPS
#define MAY_TAKE(giver) true
#else
#define MAY_TAKE(giver) (map[owner[hand[giver]]] == hand[giver])
#endif

#ifdef LATE_CONFIRMATION_COUNTS
#define COUNTS(n) (!OWNS(n))
#else
#define COUNTS(n) (handed[n] == map[n])
#endif

#if defined(REPORT_OVERLOOKS_STAGED)
#define IS_CLEAN(n) (!has[n] && !TAKES_WRITES(n))
#elif defined(REPORT_WHILE_TAKING_WRITES)
#define IS_CLEAN(n) (!has[n] && !staged[n] && !OWNS(n))
#else
#define IS_CLEAN(n) (!has[n] && !staged[n] && !TAKES_WRITES(n))
#endif

#ifdef REPORT_HAS_NO_VERSION
#define COVERS(n, v) true
#else
#define COVERS(n, v) ((v) < report[n])
#endif

inline unlist(n, condition) {
  for (v : 0 .. MAPS - 1) {
    if :: owner[v] == n && condition -> listed = listed & ~(1 << v) :: else fi
  }
  skip
}

inline move_to(next) {
  unlist(next, true);
  listed = listed | 1 << current; owner[current + 1] = next; current++
}

#define MAY_MOVE (current < MAPS - 1 && ALL_HAVE(current + 1 - LAG))

/* The first move is to node 1, since nodes 1 and 2 are alike until then. */
proctype editor() {
end:
  do
  :: d_step { MAY_MOVE -> move_to((owner[current] + 1) % NODES) }
  :: d_step { MAY_MOVE && current -> move_to((owner[current] + 2) % NODES) }
  od
}

proctype node(byte me) {
end:
  do
  :: d_step { map[me] < current ->
       leaving[me] = TAKES_WRITES(me); map[me]++; leaving[me] = leaving[me] && !OWNS(me);
#ifndef MAP_IS_NOT_SAVED
       saved[me] = map[me]
#endif
     }
  /* Restart. Blocks and complete writes are in the volume. */
  :: d_step { map[me] = saved[me]; leaving[me] = 0; hand[me] = NONE; handed[me] = NONE }
  /* The verdict comes. */
  :: d_step { staged[me] -> staged[me] = 0; has[me] = 1; stored = 1 }
  /* The new owner has the same map. */
  :: d_step { leaving[me] && map[owner[map[me]]] == map[me] -> leaving[me] = 0 }
  :: d_step { has[me] && !TAKES_WRITES(me) && hand[me] == NONE && handed[me] == NONE ->
       hand[me] = map[me];
#ifdef GIVER_DOES_NOT_WAIT
       has[me] = 0
#endif
     }
  :: d_step { hand[me] != NONE ->
       if :: MAY_TAKE(me) -> has[owner[hand[me]]] = 1; handed[me] = hand[me] :: else fi;
       hand[me] = NONE }
  :: d_step { handed[me] != NONE ->
       if :: COUNTS(me) -> has[me] = 0 :: else fi;
       handed[me] = NONE;
       assert(has[0] || has[1] || has[2]) }
  :: d_step { IS_CLEAN(me) && map[me] && report[me] == NONE -> report[me] = map[me] }
  :: d_step { report[me] != NONE -> unlist(me, COVERS(me, v)); report[me] = NONE }
  od
}

/* A route is the set of maps whose owners are asked, in order. */
inline fetch_map() {
  view = current; route = listed | 1 << current; step = 0
}

inline finish() {
  view = 0; route = 0; step = NONE
}

proctype writer() {
  byte view, route, step;
  d_step {
    fetch_map();
#ifdef WRITER_SKIPS_HOLDERS
    route = 1 << view
#endif
  }
  do
  :: d_step { step != NONE ->
       if
       :: !IN(route, step) -> step++
       :: IN(route, step) && TAKES_WRITES(owner[step]) ->
          if :: OWNS(owner[step]) && map[owner[step]] > view -> returned_in = map[owner[step]]
             :: else
          fi;
          staged[owner[step]] = 1; finish()
       :: else -> /* MOVED. A writer waits for a node that lags, but not for ever. */
          if :: step == view -> fetch_map() :: else -> step++ fi
       fi }
  :: d_step { step != NONE && view < current -> fetch_map() }
  :: step == NONE -> break
  od
}

#ifdef OWNER_IS_ASKED_FIRST
#define ASKED (view - step)
#else
#define ASKED step
#endif

inline begin_again(repeats) {
  repeated = repeats && view == current; met_earlier_map = 0; met_later_map = 0; fetch_map()
}

/* At the end of its route, a read begins again if a node had a later map. If one had an earlier
 * map it does so once. It may also hear of a later map from elsewhere. */
proctype reader() {
  byte view, route, step;
  bit met_earlier_map, met_later_map, repeated;
  d_step { fetch_map() }
end:
  stored && (LAG == 1 && ALL_HAVE(returned_in) || current == MAPS - 1 && ALL_HAVE(current));
  do
  :: d_step { step <= view && IN(route, ASKED) && has[owner[ASKED]] ->
       begin_again(false); finish() }
  :: d_step { step <= view && !(IN(route, ASKED) && has[owner[ASKED]]) ->
       met_earlier_map = met_earlier_map || IN(route, ASKED) && map[owner[ASKED]] < view;
       met_later_map = met_later_map || IN(route, ASKED) && map[owner[ASKED]] > view;
       if
       :: step < view -> step++
#ifndef LATER_MAP_IS_NOT_FETCHED
       :: step == view && met_later_map -> begin_again(false)
#endif
#ifndef EARLIER_MAP_IS_BELIEVED
       :: step == view && met_earlier_map && !repeated && route != 1 << view -> begin_again(true)
#endif
       :: else -> assert(false)
       fi }
  :: d_step { step <= view && view < current -> begin_again(false) }
  :: step == NONE -> break
  od
}

init {
  atomic { run editor(); run node(0); run node(1); run node(2); run writer(); run reader() }
}
