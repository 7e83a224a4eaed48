/* One block that never changes, on two nodes: rival writes, copies, a withdrawal and a reload.
 * It follows node/index/index.py. Writes are numbered from 1, and each has a slice from two ranks.
 * A write's number is its stamp. The last goes to node 1, as when an address leads elsewhere.
 *
 * The agreement is one step here. Its verdict may reach the node late or never, and a rival may
 * give up waiting for it at any moment, so several writes can be `stored` on one node. The
 * reload's two ranks read at different times, from either node, with an exact key or without.
 *
 * Checked: a hit is both slices of one write, agreed `stored`, not withdrawn before the reload
 * began, and the very one that an exact key names. Unless it was evicted or withdrawn, a stored
 * write is there for its exact key on every node that had it, and for any key once published.
 */
#define BIT(w) (1 << (w))
#define IN(set, w) ((set) >> (w) & 1)
#define ADD(set, w) set = set | BIT(w)
#define REMOVE(set, w) set = set & ~BIT(w)
#define HOME(w) ((w) == WRITES)

mtype = { OPEN, STORED, FAILED };

mtype verdict[WRITES + 1] = OPEN;
byte slices[WRITES + 1];  /* how many have arrived */
byte buried;              /* writes whose slices are taken no more */
byte in_doubt[2], published[2], log[2];  /* sets of writes, by node */
byte renamed;             /* copies on node 1 that lack their original's stamp */
byte copying, withdrawn;  /* a write, or 0 */
bit copied;

/* Only for the checks: what each node must serve to an exact key, and to any. */
byte owed_exactly[2], owed[2];

bit began;
byte wanted, forbidden, got[2], readers_done;

inline lose(node, w) {
  REMOVE(owed_exactly[node], w); REMOVE(owed[node], w)
}

inline drop(node, w) {
  REMOVE(published[node], w); REMOVE(in_doubt[node], w)
}

proctype write(byte w) {
end:
  do
  /* A slice comes. If the block is published by the last, the offload ends as `hit`. */
  :: d_step { slices[w] < 2 && !IN(buried, w) && (!published[HOME(w)] || !slices[w]) ->
       slices[w]++;
       if :: slices[w] == 2 -> ADD(in_doubt[HOME(w)], w); ADD(owed_exactly[HOME(w)], w) :: else fi }
  :: d_step { verdict[w] == OPEN && slices[w] == 2 -> verdict[w] = STORED }
  :: d_step { verdict[w] == OPEN -> verdict[w] = FAILED }
  /* Publish. */
  :: d_step { verdict[w] == STORED && IN(in_doubt[HOME(w)], w) ->
#ifdef PUBLISH_DROPS_EARLIER
       published[HOME(w)] = 0;
#endif
       REMOVE(in_doubt[HOME(w)], w); ADD(published[HOME(w)], w);
       if :: !IN(log[HOME(w)], w) -> ADD(owed[HOME(w)], w) :: else fi }
  /* Abort. */
  :: d_step { verdict[w] == FAILED && !IN(buried, w) ->
       ADD(buried, w); drop(HOME(w), w); lose(HOME(w), w) }
  /* Evict, from either node. */
  :: d_step { IN(in_doubt[0] | published[0], w) -> drop(0, w); lose(0, w) }
  :: d_step { IN(in_doubt[1] | published[1], w) -> drop(1, w); lose(1, w) }
  /* A copy is read from node 0. */
  :: d_step { !copied && IN(published[0], w) -> copied = 1; copying = w }
  :: d_step { !withdrawn && verdict[w] == STORED -> withdrawn = w }
  od
}

proctype copier() {
end:
  d_step { copying ->
    if
#ifndef LATE_COPY_IGNORES_LOG
    :: IN(log[1], copying)
#endif
    :: else ->
       ADD(published[1], copying); ADD(owed[1], copying); ADD(owed_exactly[1], copying);
#ifdef COPY_GETS_NEW_STAMP
       ADD(renamed, copying)
#endif
    fi;
    copying = 0
  }
}

proctype revoker(bit node) {
end:
  d_step { withdrawn ->
    ADD(log[node], withdrawn); lose(node, withdrawn);
#ifdef WITHDRAWAL_SPARES_DOUBT
    REMOVE(published[node], withdrawn)
#else
    drop(node, withdrawn)
#endif
  }
}

#ifdef DOUBT_IS_KEPT_FROM_EXACT_KEYS
#define FOR_EXACT(node) (published[node] & ~(node * renamed))
#else
#define FOR_EXACT(node) ((published[node] | in_doubt[node]) & ~(node * renamed))
#endif

#if defined(SERVED_BEFORE_PUBLISH)
#define FOR_ANY(node) (published[node] | in_doubt[node])
#elif defined(STAGED_HIDES_PUBLISHED)
#define FOR_ANY(node) (in_doubt[node] -> 0 : published[node])
#else
#define FOR_ANY(node) published[node]
#endif

#ifdef WANTED_IS_IGNORED
#define OFFERED(node) (wanted && !published[node] -> FOR_EXACT(node) & BIT(wanted) : FOR_ANY(node))
#else
#define OFFERED(node) (wanted -> FOR_EXACT(node) & BIT(wanted) : FOR_ANY(node))
#endif

#ifdef HIT_IGNORES_STAMPS
#define HIT (got[0] && got[1])
#else
#define HIT (got[0] && got[0] == got[1])
#endif

/* Turns a set of up to three writes into any of them, or into 0 if it is empty. */
inline pick_one(w) {
  if :: IN(w, 1) -> w = 1 :: IN(w, 2) -> w = 2 :: IN(w, 3) -> w = 3 :: else -> w = 0 fi
}

proctype reader(bit r) {
  bit node;
  byte offered;
  atomic {
    if
    :: !began ->
       began = 1; forbidden = log[0] & log[1];
       select(wanted : 0 .. WRITES);
       /* Only the verdict `stored` gives out an exact key. */
       if :: verdict[wanted] != STORED -> wanted = 0 :: else fi
    :: else
    fi
  }
  atomic {
    if :: node = 0 :: node = 1 fi;
    offered = OFFERED(node); pick_one(offered); got[r] = offered; offered = 0;
    assert(got[r] || !(wanted -> IN(owed_exactly[node], wanted) : owed[node]));
    node = 0; readers_done++;
    if
    :: readers_done == 2 && HIT ->
       assert(got[0] == got[1] && slices[got[0]] == 2 && verdict[got[0]] == STORED);
       assert(!wanted || got[0] == wanted);
       assert(!IN(forbidden, got[0]))
    :: else
    fi
  }
}

init {
  byte w;
  atomic {
    for (w : 1 .. WRITES) { run write(w) }
    run copier(); run revoker(0); run revoker(1); run reader(0); run reader(1)
  }
}
