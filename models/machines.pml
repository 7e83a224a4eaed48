/* One epoch and one operation of a replica on several machines. It extends seal.pml with what a
 * shared executor changes, and follows agreement/member.py and ipc/outcomes.py.
 *
 * A member is one machine's executor, and weighs as many ranks as it has: W0, W1 and W2, which may
 * be 0. It saves its vote, its log and its part in the seal, so a successor is the same member. The
 * successor only seals. A member is dead once none of the epoch's ranks is left on its machine.
 * A machine that is lost needs no step: it just takes no more.
 *
 * Checked: nobody reports `stored` if anybody reports `failed`, the dead included; and `stored`
 * needs every vote.
 */
#define N (W2 -> 3 : 2)
#define ALL ((1 << N) - 1)
#define IN(set, m) ((set) >> (m) & 1)
#define WEIGHT(set) (IN(set, 0) * W0 + IN(set, 1) * W1 + IN(set, 2) * W2)
#define RANKS (W0 + W1 + W2)
#define MAJORITY (RANKS / 2 + 1)
#define ADD(set, m) set = set | 1 << (m)
#define REMOVE(set, m) set = set & ~(1 << (m))
#define PROMISE(b, m) promise[((b) - 1) * 3 + (m)]

/* Sets of members. Some ranks of a `thinned` one have restarted, and all of a dead one. */
byte voted, recorded, holds, acknowledged, frozen, thinned, dead;
byte crashes;
bit appended, committed, said_stored, said_failed;

/* An acceptor. Its offer is 2 * the ballot it accepted + the log, so the best is the largest. */
byte promised[3], accepted[3];

/* A ballot, numbered from 1. */
byte quorum[BALLOTS + 1], promisers[BALLOTS + 1], acceptors[BALLOTS + 1];
byte proposal[BALLOTS + 1];  /* 0 for none, else 1 + the log */
byte promise[BALLOTS * 3];

inline report(stored) {
  if
  :: stored -> said_stored = 1; assert(voted == ALL)
  :: else -> said_failed = 1
  fi;
  assert(!(said_stored && said_failed))
}

#define RUNNING(m) (!IN(frozen | dead, m))
#define SEALING(m) (IN(frozen, m) && !IN(dead, m))

#ifdef COMMIT_COUNTS_MEMBERS
#define MAY_COMMIT (2 * (IN(acknowledged, 0) + IN(acknowledged, 1) + IN(acknowledged, 2)) > N)
#else
#define MAY_COMMIT (WEIGHT(acknowledged) >= MAJORITY)
#endif

#ifdef ONE_NEW_RANK_PROVES_DEATH
#define KNOWN_DEAD (dead | thinned)
#else
#define KNOWN_DEAD dead
#endif

proctype member(byte m) {
end:
  do
  :: d_step { RUNNING(m) && !IN(recorded | voted, m) -> ADD(recorded, m) }
  :: d_step { RUNNING(m) && IN(recorded & ~voted, m) -> ADD(voted, m) }
#ifdef LEADER_RECORDS_NO_VOTE
  :: d_step { RUNNING(m) && m == 0 && !IN(voted, m) -> ADD(voted, m) }
#endif
  :: d_step { m == 0 && RUNNING(m) && voted == ALL && !appended ->
       appended = 1; ADD(holds, m); ADD(acknowledged, m) }
  /* A sealing member still takes the entry, but no longer acknowledges it. */
  :: d_step { m != 0 && appended && !IN(dead | holds, m) -> ADD(holds, m) }
  :: d_step { RUNNING(m) && IN(holds & ~acknowledged, m) -> ADD(acknowledged, m) }
  :: d_step { m == 0 && RUNNING(m) && MAY_COMMIT && !committed -> committed = 1; report(1) }
  :: d_step { RUNNING(m) -> ADD(frozen, m) }
  /* The executor, its successor, or a rank that closes finds no record. */
  :: d_step { SEALING(m) && !IN(recorded, m) -> report(0) }
  /* A leader with no entry in doubt needs no quorum. */
  :: d_step { m == 0 && SEALING(m) && IN(holds, m) == committed -> report(committed) }
  /* The executor dies, and a successor takes over. */
  :: d_step { !IN(dead, m) && crashes < 2 ->
       crashes++; ADD(frozen, m);
#ifdef LOG_IS_NOT_SAVED
       REMOVE(holds, m);
#endif
#ifdef PROMISE_IS_NOT_SAVED
       promised[m] = accepted[m] / 2;
#endif
#ifdef ACCEPTANCE_IS_NOT_SAVED
       accepted[m] = 0;
#endif
     }
  :: d_step { WEIGHT(1 << m) > 1 && !IN(dead | thinned, m) -> ADD(thinned, m); ADD(frozen, m) }
  :: d_step { !IN(dead, m) ->
       ADD(dead, m); REMOVE(thinned, m); REMOVE(holds, m); promised[m] = 0; accepted[m] = 0 }
  od
}

proctype acceptor(byte m; byte b) {
end:
  do
  :: d_step { SEALING(m) && quorum[b] && b > promised[m] ->
       promised[m] = b;
       if
       :: !proposal[b] ->
          ADD(promisers[b], m); PROMISE(b, m) = (accepted[m] -> accepted[m] : IN(holds, m))
       :: else
       fi }
  :: d_step { SEALING(m) && proposal[b] && b >= promised[m] && !IN(acceptors[b], m) ->
       promised[m] = b; ADD(acceptors[b], m); accepted[m] = 2 * b + proposal[b] - 1 }
  od
}

/* Whichever member owns the ballot. Its death needs no step: it just goes no further. */
proctype proposer(byte b) {
  byte heard, best, m;
end_prepare:
  atomic {
    frozen & ~dead ->
    if
    :: quorum[b] = MAJORITY
    :: 2 * WEIGHT(KNOWN_DEAD) >= RANKS && 2 * WEIGHT(dead) <= RANKS && RANKS % 2 == 0 ->
       quorum[b] = RANKS / 2
    fi
  }
end_propose:
  atomic {
    WEIGHT(promisers[b]) >= quorum[b] ->
    heard = promisers[b];
    for (m : 0 .. N - 1) {
      if
      :: IN(heard, m) -> best = (PROMISE(b, m) > best -> PROMISE(b, m) : best)
      :: WEIGHT(heard & ~(1 << m)) >= quorum[b] -> REMOVE(heard, m)
      fi;
      PROMISE(b, m) = 0
    }
    proposal[b] = 1 + best % 2;
    promisers[b] = 0; heard = 0; best = 0
  }
end_seal:
  d_step { WEIGHT(acceptors[b]) >= quorum[b] -> report(proposal[b] == 2) }
}

init {
  byte m, b;
  atomic {
    for (m : 0 .. N - 1) {
      run member(m);
      for (b : 1 .. BALLOTS) { run acceptor(m, b) }
    }
    for (b : 1 .. BALLOTS) { run proposer(b) }
  }
}
