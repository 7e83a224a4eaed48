/* A replica of two ranks on one machine, which share an executor, and one call.
 * It follows ipc/outcomes.py, executor/service.py and the keepers.
 *
 * Each rank has a keeper. The one that wins the election is handed the others' channels and pools,
 * and forks the executor. Any process may die between two steps, and ranks close and restart. A
 * freeze needs no step: the process takes none for a while, and may be killed meanwhile.
 * The call uses its slots as a reload does, and has a node as an offload does.
 *
 * Checked: all reports are the same, those of dead ranks included, and none is `undecided`; the
 * node ends the write as the ranks report it; no slot is touched after its completion; and when
 * nothing more can happen, every live rank has its completion.
 */
#define N 2
#define ALL 3
#define NOBODY N
#define REGIONS (2 * N)  /* of shared memory: each process of a rank starts with a fresh one */
#define IN(set, r) ((set) >> (r) & 1)
#define ADD(set, r) set = set | 1 << (r)
#define REMOVE(set, r) set = set & ~(1 << (r))

mtype = { STORED, FAILED, UNDECIDED, ENTERED };
mtype = { RECOVER, LEARN, JOIN, FORGET, STAMP, GATHER, WORK, COMMIT, SETTLE, DELIVER };

/* Sets of ranks. A restarted rank's call is another call, with the same handle. */
byte closing, gone, restarted, called, taken, reported;
byte keepers = ALL, offered, accepted;  /* a rank's descriptors are on their way, or have come */
byte in_charge = NOBODY, chosen;        /* the keeper that won, and the region that it uses */

byte held[N];     /* the region that the rank's own process holds */
byte stamp[N];    /* in its channel: the epoch of the calls that may have a verdict, or 0 */
mtype ring[N];    /* in its channel: the call's first result */

byte joined[REGIONS];  /* the latest epoch */
bit outcome[REGIONS];  /* the record of a positive verdict */
mtype owed[REGIONS];   /* what the node is to be told */

/* Executors. A second one runs only with a planted bug. */
mtype step[2];
byte serves[2], region[2], todo[2];

byte epochs, faults;
mtype verdict;  /* the first that a rank reported or the node acted on */

#define SERVED (serves[0] | serves[1])
#define LIVES(r) (!IN(closing | gone, r))
#define MAY_FAIL (faults < FAULTS)
#define IS_HELD(s, r) (held[r] == s && !IN(gone, r))

#ifdef RECORD_FITS_ANY_CHANNEL
#define LAST_RESULT(s, r) (outcome[s] -> STORED : FAILED)
#else
#define LAST_RESULT(s, r) (stamp[r] == 0 -> FAILED : \
  (stamp[r] != joined[s] -> UNDECIDED : (outcome[s] -> STORED : FAILED)))
#endif

/* The executor holds the election's socket too, so a winner knows that it is dead. */
#ifdef ELECTION_IGNORES_EXECUTOR
#define SOCKET_IS_FREE (in_charge == NOBODY)
#define MAY_FORK(x) (!step[x] && x == in_charge)
#else
#define SOCKET_IS_FREE (in_charge == NOBODY && !SERVED)
#define MAY_FORK(x) (!SERVED && x == 0)
#endif

#if defined(CLOSE_IGNORES_EXECUTOR)
#define MAY_BE_SERVED (offered | accepted)
#elif defined(CLOSE_IGNORES_OFFER)
#define MAY_BE_SERVED (SERVED | accepted)
#else
#define MAY_BE_SERVED (SERVED | offered | accepted)
#endif

inline agree(said) {
  if :: !verdict -> verdict = said :: else fi;
  assert(verdict == said && verdict != UNDECIDED)
}

inline deliver(r, result) {
  if :: IN(taken, r) && !ring[r] -> ring[r] = result :: else fi
}

inline report(r) {
  ADD(reported, r);
  if :: IN(restarted, r) -> assert(ring[r] == FAILED) :: else -> agree(ring[r]) fi
}

inline end_executor(x) { step[x] = 0; serves[x] = 0; region[x] = 0; todo[x] = 0 }

inline end_keeper(r) {
  REMOVE(keepers, r);
  if :: in_charge == r -> in_charge = NOBODY; offered = 0; accepted = 0; chosen = 0 :: else fi
}

inline learn(s) {
  if :: owed[s] == ENTERED -> owed[s] = (outcome[s] -> STORED : FAILED) :: else fi
}

proctype rank(byte r) {
end:
  do
  :: d_step { LIVES(r) && !IN(called, r) -> ADD(called, r) }
  :: d_step { !IN(gone | reported, r) && ring[r] -> report(r) }
  :: d_step { MAY_FAIL && !IN(gone, r) -> faults++; ADD(gone, r); REMOVE(closing, r) }
  :: d_step { MAY_FAIL && LIVES(r) -> faults++; ADD(closing, r) }
  :: d_step { IN(closing & ~keepers & ~MAY_BE_SERVED, r) ->
       if
       :: IN(called & ~reported, r) ->
          ring[r] = (ring[r] -> ring[r] : LAST_RESULT(held[r], r)); report(r)
       :: else
       fi;
       REMOVE(closing, r); ADD(gone, r) }
  /* The new process needs the rank's port, which travels with the channel. */
  :: d_step { IN(gone & ~restarted & ~keepers & ~(SERVED | offered | accepted), r) ->
       REMOVE(gone, r); ADD(restarted, r); REMOVE(called, r); REMOVE(taken, r); REMOVE(reported, r);
       held[r] = N + r; stamp[r] = 0; ring[r] = 0 }
  :: d_step { LIVES(r) && !IN(keepers, r) -> ADD(keepers, r) }
  od
}

proctype keeper(byte r) {
end:
  do
  :: d_step { IN(keepers, r) && !LIVES(r) -> end_keeper(r) }
  :: d_step { IN(keepers, r) && LIVES(r) && MAY_FAIL -> faults++; end_keeper(r) }
  :: d_step { IN(keepers, r) && SOCKET_IS_FREE ->
       in_charge = r; accepted = 1 << r; chosen = held[r] }
  :: d_step { IN(keepers & ~(offered | accepted), r) && in_charge != NOBODY -> ADD(offered, r) }
  /* The rest are steps of the keeper in charge, about rank r. */
  :: d_step { IN(offered, r) ->
       REMOVE(offered, r); ADD(accepted, r);
#ifndef WINNER_KEEPS_ITS_REGION
       if :: joined[held[r]] > joined[chosen] -> chosen = held[r] :: else fi
#endif
     }
  :: d_step { IN(accepted, r) && held[r] != chosen -> held[r] = chosen }
  :: d_step { IN(accepted & ~keepers, r) && !LIVES(r) -> REMOVE(accepted, r) }
  od
}

#ifdef SERVED_BEFORE_IT_HOLDS_REGION
#define HAS_REGION(r) true
#else
#define HAS_REGION(r) (!IN(accepted, r) || held[r] == chosen)
#endif

proctype executor(byte x) {
end:
  do
  :: d_step { in_charge != NOBODY && MAY_FORK(x) && HAS_REGION(0) && HAS_REGION(1) ->
       step[x] = RECOVER; serves[x] = accepted; todo[x] = accepted; region[x] = chosen }
  :: d_step { step[x] && MAY_FAIL -> faults++; end_executor(x) }
  /* Its set of ranks has changed. */
  :: d_step { step[x] && (serves[x] & (closing | gone) || keepers & ~serves[x] &&
              (in_charge == NOBODY || accepted != serves[x])) && serves[x] != accepted ->
       end_executor(x) }
  :: d_step { step[x] == RECOVER && !todo[x] -> step[x] = LEARN }
  :: d_step { step[x] == LEARN ->
#ifdef RECORD_GOES_ONCE_DELIVERED
       learn(region[x]); outcome[region[x]] = 0;
#elif !defined(RECORD_GOES_BEFORE_NODE_IS_OWED)
       learn(region[x]);
#endif
       step[x] = JOIN }
  :: d_step { step[x] == JOIN && serves[x] == ALL ->
       epochs++; joined[region[x]] = epochs; step[x] = FORGET }
  :: d_step { step[x] == FORGET -> outcome[region[x]] = 0; step[x] = STAMP; todo[x] = ALL }
  :: d_step { step[x] == STAMP && !todo[x] -> step[x] = GATHER }
  :: d_step { step[x] == GATHER && todo[x] == ALL && !restarted ->
       owed[region[x]] = ENTERED; step[x] = WORK }
  /* A worker thread moves the slices. */
  :: d_step { step[x] == WORK -> assert(!reported); step[x] = COMMIT }
  :: d_step { step[x] == COMMIT ->
#ifndef VERDICT_IS_NOT_RECORDED
       outcome[region[x]] = 1;
#endif
       step[x] = SETTLE }
#ifdef NODE_HEARS_FIRST
  :: d_step { step[x] == COMMIT && owed[region[x]] == ENTERED -> owed[region[x]] = STORED }
#endif
  :: d_step { step[x] == SETTLE -> owed[region[x]] = STORED; step[x] = DELIVER }
  :: d_step { step[x] == DELIVER && !todo[x] -> outcome[region[x]] = 0; step[x] = GATHER }
  :: d_step { step[x] && owed[region[x]] && owed[region[x]] != ENTERED ->
       agree(owed[region[x]]); owed[region[x]] = 0 }
  od
}

/* What executor x does in the channel of rank r. While it gathers, `todo` has those that called. */
proctype channel(byte x; byte r) {
end:
  do
  :: d_step { step[x] == RECOVER && IN(todo[x] & taken, r) && !ring[r] ->
       deliver(r, LAST_RESULT(region[x], r)) }
  :: d_step { step[x] == RECOVER && IN(todo[x], r) && (ring[r] || !IN(taken, r)) ->
#ifndef STAMP_OUTLASTS_RECOVERY
       stamp[r] = 0;
#endif
       REMOVE(todo[x], r) }
  :: d_step { step[x] == STAMP && IN(todo[x], r) ->
       stamp[r] = joined[region[x]]; REMOVE(todo[x], r) }
#ifdef STAMPED_BEFORE_RECORDS_GO
  :: d_step { step[x] == FORGET && !stamp[r] -> stamp[r] = joined[region[x]] }
#endif
  :: d_step { step[x] == GATHER && IN(called & ~taken, r) -> ADD(taken, r); ADD(todo[x], r) }
  /* The other rank is late, or made another call. */
  :: d_step { step[x] == GATHER && IN(todo[x], r) -> deliver(r, FAILED); REMOVE(todo[x], r) }
  /* The replica lacks a rank. */
  :: d_step { step[x] == JOIN && serves[x] == 1 << r && IN(called & ~taken, r) ->
       ADD(taken, r); deliver(r, FAILED) }
  :: d_step { step[x] == DELIVER && IN(todo[x], r) -> deliver(r, STORED); REMOVE(todo[x], r) }
  od
}

/* It takes over a region that nobody holds any more. */
proctype courier(byte s) {
end:
  d_step {
    owed[s] && !IS_HELD(s, 0) && !IS_HELD(s, 1) && !SERVED && !(accepted | offered) ->
#ifdef COURIER_IGNORES_RECORD
    outcome[s] = 0;
#endif
    learn(s); agree(owed[s]); owed[s] = 0
  }
}

init {
  byte r;
  atomic {
    for (r : 0 .. N - 1) {
      held[r] = r;
      run rank(r); run keeper(r); run executor(r); run channel(0, r); run channel(1, r);
      run courier(r); run courier(N + r)
    }
  }
  timeout -> assert(!(called & ~reported & ~gone))
}
