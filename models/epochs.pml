/* Tickets, epoch changes, restarts and successors. It follows agreement/member.py.
 *
 * The seal is one step here, because seal.pml checks it. A message stays in a variable once
 * sent, so it may arrive late, twice or never. Each rank has two incarnations, 0 and 1, so a
 * bitmap says which ones a rank knows. Both incarnations of rank TWIN live at once: they take
 * their steps in any order, and each peer may hear either.
 *
 * Checked: no rank acts on the empty Sealed reply in an epoch that every rank joined, which is
 * the only kind that can hold a positive verdict; and no rank drops an epoch's log while
 * another is in doubt about it. Without a TWIN, no rank even joins a later epoch while another is
 * in doubt about an earlier one, which is why the few endings that a rank keeps are enough.
 */
#ifndef TWIN
#define TWIN N
#endif
#define ALL ((1 << N) - 1)
#define IN(set, r) ((set) >> (r) & 1)
#define ADD(set, r) set = set | 1 << (r)
#define SERIALS (EPOCHS + 1)
#define OFFERS(r, incarnation, serial) offers[((r) * 2 + (incarnation)) * SERIALS + (serial)]
#define TICKET(e, r) tickets[(e) * N + (r)]
#define NAMED(e, r) (IN(incarnations[e], r) == IN(reborn, r))

mtype = { SETTLED, RUNNING, SEALING };

mtype phase[N] = SETTLED;
byte epoch[N], serial[N], known[N];
byte kept[N];                  /* the past epochs whose ending it has */
byte reborn, crashes;
byte offers[N * 2 * SERIALS];  /* for each ticket, the `known` bitmaps that it was sent with */
byte unused[N];                /* the leader's: the least serial that it may still take */

/* The incarnation of TWIN that is not taking steps just now. */
mtype idle_phase = SETTLED;
byte idle_epoch, idle_serial, idle_known = 1 << TWIN, idle_kept;

/* An epoch, numbered from 1. */
byte formed, incarnations[EPOCHS + 1], tickets[(EPOCHS + 1) * N];
byte joined[EPOCHS + 1], dropped[EPOCHS + 1];
bit empty_sent[EPOCHS + 1], emptied[EPOCHS + 1];

hidden byte i, j, follows, spare;

inline offer(r) {
  if
#ifndef TICKET_BEFORE_SETTLING
  :: phase[r] != SETTLED
#endif
  :: else -> ADD(OFFERS(r, IN(reborn, r), serial[r]), known[r])
  fi
}

inline check() {
  for (i : 1 .. EPOCHS) { assert(!(emptied[i] && joined[i] == ALL)) }
  for (i : 0 .. N - 1) { assert(phase[i] == SETTLED || !dropped[epoch[i]]) }
  assert(idle_phase == SETTLED || !dropped[idle_epoch])
}

inline join(r, e) {
  if :: epoch[r] -> ADD(kept[r], epoch[r]) :: else fi;
  for (i : 1 .. EPOCHS) {
    follows = IN(kept[r], i);
#ifndef ANY_EPOCH_ENDS_DOUBT
    follows = follows && incarnations[i] == incarnations[e];
    for (j : 0 .. N - 1) { follows = follows && TICKET(e, j) > TICKET(i, j) }
#endif
    if :: follows || TWIN == N && IN(kept[r], i) -> dropped[i] = 1 :: else fi;
    if :: follows -> kept[r] = kept[r] & ~(1 << i) :: else fi
  }
  phase[r] = RUNNING; epoch[r] = e; serial[r]++; ADD(joined[e], r);
  check()
}

inline crash(r) {
  crashes++; ADD(reborn, r); serial[r] = 0; known[r] = 1 << r; kept[r] = 0;
  if :: r == 0 -> for (i : 0 .. N - 1) { unused[i] = 0 } :: else fi;
  offer(r)
}

#define SWAP(a, b) spare = a; a = b; b = spare
#define MAY_CRASH(r) (crashes < CRASHES && !IN(reborn, r) && r != TWIN)

proctype rank(byte r) {
  d_step { offer(r) }
end:
  do
  :: d_step { phase[r] == RUNNING -> phase[r] = SEALING; offer(r) }
  :: d_step { phase[r] == SEALING -> phase[r] = SETTLED; offer(r) }
  :: d_step { phase[r] != SETTLED && empty_sent[epoch[r]] ->
       emptied[epoch[r]] = 1; check(); phase[r] = SETTLED; offer(r) }
  /* The rank restarts with nothing. */
  :: d_step { MAY_CRASH(r) -> phase[r] = SETTLED; epoch[r] = 0; crash(r) }
  /* Its executor alone dies, and the successor inherits the epoch. */
  :: d_step { MAY_CRASH(r) && phase[r] != SETTLED -> phase[r] = SEALING; crash(r) }
  :: d_step { r == TWIN ->
       reborn = reborn ^ 1 << r;
       SWAP(phase[r], idle_phase); SWAP(epoch[r], idle_epoch); SWAP(serial[r], idle_serial);
       SWAP(known[r], idle_known); SWAP(kept[r], idle_kept);
       if :: r == 0 -> for (i : 0 .. N - 1) { unused[i] = 0 } :: else fi;
       offer(r) }
  od
}

/* Rank r meets rank p's other incarnation. */
proctype link(byte r; byte p) {
end:
  do
  :: d_step { IN(reborn ^ known[r], p) ->
       known[r] = known[r] ^ 1 << p;
       if :: r == 0 -> unused[p] = 0 :: else fi;
       if :: phase[r] == RUNNING && (r == 0 || p == 0) -> phase[r] = SEALING :: else fi;
       offer(r) }
  od
}

#ifdef JOIN_WITH_STALE_PEERS
#define KNOWS(r, e) true
#else
#define KNOWS(r, e) (known[r] == incarnations[e])
#endif

/* Rank r hears a Status of epoch e, which is not its own. */
proctype gossip(byte r; byte e) {
#define HEARS (e <= formed && e != epoch[r] && !IN(kept[r], e) && NAMED(e, r))
#define FRESH (phase[r] == SETTLED && serial[r] == TICKET(e, r))
end:
  do
  :: d_step { HEARS && FRESH && KNOWS(r, e) -> join(r, e) }
  :: d_step { HEARS ->
       if
#ifndef REFUSAL_KEEPS_TICKET
       :: FRESH -> serial[r]++; offer(r)
#endif
       :: else
       fi;
       empty_sent[e] = 1 }
  od
}

/* Links keep their order, so the leader never takes a ticket older than one it has used. */
proctype leader() {
  byte r, s, found;
end:
  do
  :: atomic {
       phase[0] == SETTLED && formed < EPOCHS ->
       for (r : 1 .. N - 1) {
         select (s : unused[r] .. EPOCHS);
         TICKET(formed + 1, r) = s;
         found = found + (s <= EPOCHS && IN(OFFERS(r, IN(known[0], r), s), known[0]))
       }
       d_step {
         if
         :: found == N - 1 ->
            formed++; incarnations[formed] = known[0]; TICKET(formed, 0) = serial[0];
#ifndef TICKET_USED_TWICE
            for (r : 1 .. N - 1) { unused[r] = TICKET(formed, r) + 1 }
#endif
            join(0, formed)
         :: else -> for (r : 1 .. N - 1) { TICKET(formed + 1, r) = 0 }
         fi;
         r = 0; s = 0; found = 0
       }
     }
  od
}

init {
  byte r, x;
  atomic {
    run leader();
    for (r : 0 .. N - 1) {
      run rank(r);
      for (x : 0 .. N - 1) { if :: x != r -> run link(r, x) :: else fi }
      for (x : 1 .. EPOCHS) { run gossip(r, x) }
    }
  }
}
