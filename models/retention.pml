/* One block on a node with a drive. It follows node/index/pins.py and
 * node/disk/{retainer,drive,writer}.py.
 *
 * The node's loop promises to retain the block, evicts it, and passes the promise to the drive. The
 * drive's thread meanwhile writes it, copies it forward, and overwrites its regions, one step at a
 * time. The node may be killed.
 *
 * Checked: the node has the block for as long as it has promised.
 */
#define REGIONS 2
#define NONE REGIONS

bit in_memory = 1, pinned;  /* both outlast a kill, in the data directory */
bit listed[REGIONS], committed[REGIONS], noted[REGIONS];  /* the last: with its retention */
bit spared[REGIONS];
byte announced = NONE;
bit promised, is_busy;

#define KEPT (in_memory || committed[0] || committed[1])

active proctype loop() {
  byte r;
end:
  do
  :: atomic { in_memory && !promised ->
#ifndef PROMISE_DOES_NOT_PIN
       pinned = 1;
#endif
       promised = 1 }
  :: atomic { in_memory && !pinned -> in_memory = 0 }
  :: select(r : 0 .. REGIONS - 1);  /* the drive is to keep the promise */
     if
     :: committed[r] ->
#ifdef LOOKS_BEFORE_SPARING
        if :: announced != r && committed[r] -> spared[r] = 1 :: else -> goto refused fi;
#else
        spared[r] = 1;
        if :: announced != r && committed[r] :: else -> goto refused fi;
#endif
        noted[r] = 1;
        atomic { promised = 1; pinned = 0 }
#ifdef UNPINNED_BEFORE_COMMIT
     :: listed[r] && pinned -> atomic { spared[r] = 1; pinned = 0 }
#endif
     :: else
     fi;
refused: r = 0
  :: atomic { !is_busy ->  /* a kill */
       for (r : 0 .. REGIONS - 1) { listed[r] = committed[r]; spared[r] = noted[r] };
       r = 0 }
  od
}

active proctype drive() {
  byte r;
end:
  do
  :: atomic { is_busy = 1; select(r : 0 .. REGIONS - 1) };
     if
     :: in_memory -> listed[r] = 1
     :: committed[r] = listed[r]
     :: atomic { noted[r] && !listed[1 - r] ->  /* it is carried */
          listed[1 - r] = 1; spared[1 - r] = 1; spared[r] = 0; noted[r] = 0; committed[r] = 0;
          listed[r] = 0; committed[1 - r] = 1; noted[1 - r] = 1 }
     :: announced = r;
        if
#ifndef RING_IGNORES_SPARED
        :: spared[r]
#endif
        :: else -> atomic { listed[r] = 0; committed[r] = 0; noted[r] = 0 }
        fi;
        announced = NONE
     fi;
     atomic { r = 0; is_busy = 0 }
  od
}

active proctype reader() {
  assert(!promised || KEPT)
}
