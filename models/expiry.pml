/* Two offloads of one block, each with a life of its own, on two nodes whose clocks are right.
 * clocks.pml has the wrong ones.
 *
 * An offload stores the block on one node, or finds a write there. In a later step that node says
 * whether the write ends in time. Meanwhile and afterwards, writes are copied and evicted. Nothing
 * is ever sent to the other node, so it may be away for any time.
 *
 * Checked: once a call is ok, no copy of its write is served after that call's time. No copy ends
 * before the time of the call that stored it. And only a write with a longer life outlasts a call.
 */
#define CALLS 2
#define END 4
#define NEVER 9

#define AT(node, write) ((node) * CALLS + (write))
#define AFTER(seconds) (seconds == NEVER -> NEVER : now + seconds)

byte now;
byte ends[2 * CALLS];  /* of each copy. 0 if the node has none */
byte life[CALLS];
byte owed_until[CALLS], gone_at[CALLS] = NEVER;  /* what the callers were told of each write */

active [CALLS] proctype offload() {
  byte node, write, began, found_end;
  atomic {
    _pid == 0 || life[(_pid + CALLS - 1) % CALLS];  /* they begin in this order */
    if :: life[_pid] = 1 :: life[_pid] = 2 :: life[_pid] = NEVER fi;
    if :: node = 0 :: _pid -> node = 1 fi;
    began = now; owed_until[_pid] = AFTER(life[_pid])
  }
  atomic {
    if
    :: ends[AT(node, 0)] > now -> write = 0
    :: ends[AT(node, 1)] > now -> write = 1
    :: else -> write = _pid; ends[AT(node, write)] = AFTER(life[_pid])
    fi;
    found_end = ends[AT(node, write)]
  }
  atomic {
#ifdef EVICTED_WRITE_IS_NOT_JUDGED
    found_end = ends[AT(node, write)];
#endif
#ifdef LATER_CALL_LENGTHENS
    if :: found_end < AFTER(life[_pid]) -> ends[AT(node, write)] = AFTER(life[_pid]) :: else fi;
#endif
    if
#if defined(TIME_COUNTS_FROM_THE_CALLS_START)
    :: life[_pid] != NEVER && found_end > began + life[_pid] ->
#elif defined(LONGER_WRITE_IS_A_HIT)
    :: false ->
#else
    :: found_end > AFTER(life[_pid]) ->
#endif
#ifdef LATER_CALL_SHORTENS
       ends[AT(node, write)] = AFTER(life[_pid]);
#endif
       assert(life[write] > life[_pid])
    :: else ->
       if :: AFTER(life[_pid]) < gone_at[write] -> gone_at[write] = AFTER(life[_pid]) :: else fi
    fi;
    node = 0; write = 0; began = 0; found_end = 0
  }
}

active proctype store() {
  byte node, write;
end:
  do
  :: atomic { now < END -> now++ }
  :: atomic {
       select(node : 0 .. 1); select(write : 0 .. CALLS - 1);
       if
       :: ends[AT(node, write)] > now ->
          assert(now < gone_at[write]);
          if
          :: ends[AT(node, write)] = 0
#ifdef COPY_BEGINS_ITS_LIFE_AGAIN
          :: ends[AT(1 - node, write)] = AFTER(life[write])
#else
          :: ends[AT(1 - node, write)] = ends[AT(node, write)]
#endif
          fi
       :: else -> assert(!ends[AT(node, write)] || now >= owed_until[write])
       fi;
       node = 0; write = 0 }
  od
}
