/* One block on one node: stage, publish, abort, expire and evict, with rival writes and a reload.
 * It follows store/index.py. Writes are numbered from 1, and each has a slice from two ranks.
 *
 * The agreement is one step here. Its verdict may reach the node late or never. The reload's two
 * ranks read at different times, and may wait for a verdict. Expiry may come at any moment, which
 * covers every timer of the node. Once, the address may lead to another server, where a write is
 * stored; the node is told so before it answers again.
 *
 * Checked: a hit is both slices of one write, agreed `stored`, and not one that a later write
 * had replaced before the reload began; and without expiry or eviction, a reload that meets no
 * write in doubt hits once anything is stored.
 */
#define IN(set, w) ((set) >> (w) & 1)
#define ADD(set, w) set = set | 1 << (w)
#define REMOVE(set, w) set = set & ~(1 << (w))

mtype = { OPEN, STORED, FAILED };

mtype verdict[WRITES + 1] = OPEN;
byte slices[WRITES + 1];  /* how many have arrived */
byte order[WRITES + 1];   /* of completion; 0 until then */
byte completions, in_doubt, buried, published;
byte newest_stored;       /* the highest order among writes agreed `stored` */
bit lost;                 /* something has expired or been evicted */

bit began, blocked;
byte floor, got[2], readers_done;

hidden byte i;

inline drop_earlier(w) {
  for (i : 1 .. WRITES) {
    if :: order[i] <= order[w] -> REMOVE(in_doubt, i) :: else fi
  }
  skip
}

proctype write(byte w) {
end:
  do
  :: d_step { slices[w] < 2 && !IN(buried, w) ->
       slices[w]++;
       if :: slices[w] == 2 -> completions++; order[w] = completions; ADD(in_doubt, w) :: else fi }
  :: d_step { verdict[w] == OPEN && order[w] ->
       verdict[w] = STORED;
       newest_stored = (order[w] > newest_stored -> order[w] : newest_stored) }
  :: d_step { verdict[w] == OPEN -> verdict[w] = FAILED }
  /* Publish. */
  :: d_step { verdict[w] == STORED && IN(in_doubt, w) ->
       published = w;
#ifdef PUBLISH_KEEPS_EARLIER
       REMOVE(in_doubt, w)
#else
       drop_earlier(w)
#endif
     }
  /* Abort. */
  :: d_step { verdict[w] == FAILED && !IN(buried, w) -> ADD(buried, w); REMOVE(in_doubt, w) }
  /* Expire. */
  :: d_step { slices[w] && !IN(buried, w) ->
       ADD(buried, w); lost = 1;
       if
#ifdef EXPIRY_UNCOVERS
       :: IN(in_doubt, w) -> REMOVE(in_doubt, w)
#else
       :: IN(in_doubt, w) -> published = 0; drop_earlier(w)
#endif
       :: else
       fi }
  /* Evict. */
  :: d_step { published == w -> published = 0; lost = 1 }
  od
}

proctype elsewhere() {
  d_step {
    completions++; newest_stored = completions; lost = 1;
#ifndef DISPLACED_KEEPS_PUBLISHED
    published = 0;
#endif
#ifndef DISPLACED_KEEPS_STAGED
    in_doubt = 0;
    for (i : 1 .. WRITES) {
      if :: slices[i] -> ADD(buried, i) :: else fi
    }
#endif
    skip
  }
}

#ifdef HIT_IGNORES_WRITE_IDS
#define HIT (got[0] && got[1])
#else
#define HIT (got[0] && got[0] == got[1])
#endif

proctype reader(bit r) {
  byte arrival;
  d_step { if :: !began -> began = 1; floor = newest_stored :: else fi }
  arrival = completions;
  d_step {
    got[r] = published;
    for (i : 1 .. WRITES) {
      if
#ifdef SERVED_BEFORE_PUBLISH
      :: IN(in_doubt, i) -> got[r] = i
#else
      :: IN(in_doubt, i) && order[i] <= arrival -> got[r] = 0; blocked = 1
#endif
      :: else
      fi
    }
    assert(got[r] || !floor || blocked || lost);
    arrival = 0; readers_done++;
    if
    :: readers_done == 2 && HIT ->
       assert(got[0] == got[1] && slices[got[0]] == 2 && verdict[got[0]] == STORED);
       assert(order[got[0]] >= floor)
    :: else
    fi
  }
}

init {
  byte w;
  atomic {
    for (w : 1 .. WRITES) { run write(w) }
    run reader(0); run reader(1); run elsewhere()
  }
}
