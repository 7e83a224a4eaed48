/* One write on two nodes, an entry that shortens its time, and the horizon that replaces that entry.
 * It follows protocol/{expiries,horizons,dates}.py.
 *
 * The third copy of the log is an executor's, which makes the horizon from the dates that it has
 * heard. Each node's clock runs at its own pace, so either may be far ahead. The second node may be
 * away, and return with an old log, or with its clock set back. A copy saves a horizon in one step,
 * and takes the entry out in another.
 *
 * Checked: once the offload has ended, no node serves the write after the earlier time by its clock.
 * And unless a node's own clock was set back, no horizon ends a write there that has not expired.
 */
#define EARLIER 1
#define OWN 3
#define SHARED 2

#ifdef ENTRY_LEAVES_AT_ITS_OWN_TIME
#define NEEDED_UNTIL EARLIER
#else
#define NEEDED_UNTIL OWN
#endif

#ifdef HORIZON_REVOKES_NOTHING
#define OVERTAKEN(n) false
#else
#define OVERTAKEN(n) (horizon[n] >= OWN)
#endif

#ifdef ONE_DATE_MAKES_A_HORIZON
#define IS_DUE (heard[0] > NEEDED_UNTIL)
#else
#define IS_DUE (heard[0] > NEEDED_UNTIL && heard[1] > NEEDED_UNTIL)
#endif

#define SERVES(n) (clock[n] < OWN && !OVERTAKEN(n) && !(entry[n] && clock[n] >= EARLIER))

byte clock[2], heard[2], horizon[3];
bit entry[3], is_away, has_ended, was_set_back;

inline merge(from, to) {
  horizon[to] = (horizon[from] > horizon[to] -> horizon[from] : horizon[to]);
  entry[to] = entry[to] || (entry[from] && horizon[to] <= NEEDED_UNTIL)
}

inline exchange(n) { merge(n, SHARED); merge(SHARED, n) }

active [3] proctype copy() {
end:
  do
  :: atomic { _pid != SHARED && clock[_pid % 2] <= OWN -> clock[_pid]++ }
  :: atomic { _pid != SHARED -> heard[_pid % 2] = clock[_pid % 2] }
  :: atomic { _pid == SHARED && entry[SHARED] && IS_DUE -> horizon[SHARED] = NEEDED_UNTIL + 1 }
  :: atomic { horizon[_pid] > NEEDED_UNTIL -> entry[_pid] = 0 }
#ifdef ENTRY_LEAVES_BEFORE_THE_HORIZON_IS_SAVED
  :: atomic { horizon[0] > NEEDED_UNTIL -> entry[_pid] = 0 }
#endif
  od
}

active proctype others() {
end:
  do
  :: atomic { !has_ended && SERVES(0) ->
       entry[0] = 1; exchange(0);
       if :: !is_away -> exchange(1) :: else fi;
       has_ended = 1 }
  :: atomic { exchange(0) }
  :: is_away = 1
  :: atomic { is_away -> entry[1] = 0; horizon[1] = 0 }
  :: atomic { is_away -> clock[1] = 0; was_set_back = 1 }
  :: atomic { exchange(1); is_away = 0 }  /* logs are compared when a link opens */
  :: assert(!(has_ended && clock[0] >= EARLIER && SERVES(0)))
  :: assert(!(has_ended && clock[1] >= EARLIER && SERVES(1) && !is_away))
  :: assert(horizon[0] <= clock[0] && (horizon[1] <= clock[1] || was_set_back))
  od
}
