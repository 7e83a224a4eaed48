/* One epoch and one operation: the log, its seal, and ranks that die and forget.
 * It follows agreement/log.py, seal.py and the seal in member.py.
 *
 * A message stays in a variable once sent, so it may arrive late, twice or never. Any rank may
 * suspect another at any time. A negative entry acts as no entry, so a log is one bit.
 *
 * Checked: nobody reports `stored` if anybody reports `failed`, the dead included; and `stored`
 * needs every vote. Sending Sealed counts as a report, which covers a successor that learns it.
 */
#define MAJORITY (N / 2 + 1)
#define ALL ((1 << N) - 1)
#define IN(set, r) ((set) >> (r) & 1)
#define SIZE(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3))
#define ADD(set, r) set = set | 1 << (r)
#define REMOVE(set, r) set = set & ~(1 << (r))
#define PROMISE(b, r) promise[((b) - 1) * N + (r)]

/* Sets of ranks. */
byte voted, holds, acknowledged, frozen, dead, forgot;
bit appended, committed, said_stored, said_failed;

/* An acceptor. Its offer is 2 * the ballot it accepted + the log, so the best is the largest. */
byte promised[N], accepted[N];

/* A ballot, numbered from 1. */
byte quorum[BALLOTS + 1], promisers[BALLOTS + 1], acceptors[BALLOTS + 1];
byte proposal[BALLOTS + 1];  /* 0 for none, else 1 + the log */
byte promise[BALLOTS * N];

inline report(stored) {
  if
  :: stored -> said_stored = 1; assert(voted == ALL)
  :: else -> said_failed = 1
  fi;
  assert(!(said_stored && said_failed))
}

#define RUNNING(r) (!IN(frozen | dead, r))
#define SEALING(r) (IN(frozen, r) && !IN(dead, r))

#ifdef REPORT_BEFORE_MAJORITY
#define COMMIT_QUORUM 1
#else
#define COMMIT_QUORUM MAJORITY
#endif

/* A rank that has been replaced on another seat may live on, and any half may look replaced. */
#ifdef HALF_WITHOUT_PROOF
#define HALF_IS_ENOUGH (N % 2 == 0)
#else
#define HALF_IS_ENOUGH (2 * SIZE(dead) == N)
#endif

proctype rank(byte r) {
end:
  do
  :: d_step { RUNNING(r) && !IN(voted, r) -> ADD(voted, r) }
  :: d_step { r == 0 && RUNNING(r) && voted == ALL && !appended ->
       appended = 1; ADD(holds, r); ADD(acknowledged, r) }
  /* A sealing rank still takes the entry, but no longer acknowledges it. */
  :: d_step { appended && !IN(dead | holds, r) -> ADD(holds, r) }
  :: d_step { RUNNING(r) && IN(holds, r) && !IN(acknowledged, r) -> ADD(acknowledged, r) }
  :: d_step { r == 0 && RUNNING(r) && SIZE(acknowledged) >= COMMIT_QUORUM && !committed ->
       committed = 1; report(1) }
  :: d_step { RUNNING(r) -> ADD(frozen, r); if :: !IN(voted, r) -> report(0) :: else fi }
  /* A leader with no entry in doubt needs no quorum. */
  :: d_step { r == 0 && SEALING(r) && !IN(forgot, r) && appended == committed -> report(committed) }
  :: d_step { !IN(dead | forgot, r) ->
       ADD(dead, r); REMOVE(holds, r); promised[r] = 0; accepted[r] = 0 }
#ifdef RESTARTED_RANK_VOTES
  :: d_step { IN(dead, r) -> REMOVE(dead, r); ADD(frozen, r); ADD(forgot, r) }
#endif
  od
}

proctype acceptor(byte r; byte b) {
end:
  do
  :: d_step { SEALING(r) && quorum[b] && b > promised[r] ->
       promised[r] = b;
       if
       :: !proposal[b] ->
          ADD(promisers[b], r); PROMISE(b, r) = (accepted[r] -> accepted[r] : IN(holds, r))
       :: else
       fi }
  :: d_step { SEALING(r) && proposal[b] && b >= promised[r] && !IN(acceptors[b], r) ->
       promised[r] = b; ADD(acceptors[b], r);
#ifndef TAKEOVER_DROPS_ACCEPTED
       accepted[r] = 2 * b + proposal[b] - 1
#endif
     }
  od
}

/* Whichever rank owns the ballot. Its death needs no step: it just goes no further. */
proctype proposer(byte b) {
  byte heard, best, r;
end_prepare:
  atomic {
    frozen & ~dead ->
    if
    :: quorum[b] = MAJORITY
    :: HALF_IS_ENOUGH -> quorum[b] = N / 2
    fi
  }
end_propose:
  atomic {
    SIZE(promisers[b]) >= quorum[b] ->
    for (r : 0 .. N - 1) {
      if
      :: IN(promisers[b], r) -> heard++; best = (PROMISE(b, r) > best -> PROMISE(b, r) : best)
      :: !IN(promisers[b], r) || heard + SIZE(promisers[b] >> (r + 1)) >= quorum[b]
      fi;
      PROMISE(b, r) = 0
    }
    proposal[b] = 1 + best % 2;
    promisers[b] = 0; heard = 0; best = 0
  }
end_seal:
  d_step { SIZE(acceptors[b]) >= quorum[b] -> report(proposal[b] == 2) }
}

init {
  byte r, b;
  atomic {
    for (r : 0 .. N - 1) {
      run rank(r);
      for (b : 1 .. BALLOTS) { run acceptor(r, b) }
    }
    for (b : 1 .. BALLOTS) { run proposer(b) }
  }
}
