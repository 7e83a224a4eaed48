/* One write that expires, on the first of two nodes, and an executor on a third machine. It follows
 * backends/store_date.py, node/serve/dates.py and node/volume/timer.py.
 *
 * One machine at a time is wrong: its date is stepped, or its clocks stand still. Another may follow
 * once the executor has heard the dates again. The write's node may be down for a reboot at any time,
 * and the executor may never have heard the other node. Dates are given less the true one.
 *
 * Checked: the write is neither served late nor deleted early, and no write is given a wrong date.
 * It is served while all dates are right, or the executor has heard all three since they changed.
 */
#define LIFE 2
#define END 4
#define HOLDER 0
#define OTHER 1
#define EXECUTOR 2
#define NOBODY 3

#define LESS(a, b) (a < b -> a : b)
#define MORE(a, b) (a < b -> b : a)

byte now, wrong = NOBODY;
short error[3];
short heard[2];  /* as the executor keeps them going, by its own uptime */
bit votes[2], is_down, has_greeted, has_rebooted, is_written;
short unseen[2];  /* how far a node's timer is ahead of what the executor expects */
short left_on_timer, ends_by_date, true_end;
short earlier, later;  /* the two middle dates, as the holder takes them */

#define IS_CURRENT(n) (votes[n] && heard[n] == error[n] && !unseen[n])
#define IS_SETTLED (IS_CURRENT(HOLDER) && (IS_CURRENT(OTHER) || !votes[OTHER]))

inline count_votes() {
  earlier = error[EXECUTOR]; later = earlier;
#ifndef STORE_DATE_IS_THE_EXECUTORS_OWN
  if
  :: votes[HOLDER] && votes[OTHER] ->
     earlier = MORE(LESS(heard[0], heard[1]), LESS(MORE(heard[0], heard[1]), earlier));
     later = earlier
  :: votes[HOLDER] != votes[OTHER] ->
     later = MORE(heard[votes[OTHER]], later); earlier = LESS(heard[votes[OTHER]], earlier)
  :: else
  fi
#endif
}

inline send_request() {
  count_votes();
#ifndef NODE_ADDS_NO_UNSEEN_TIME
  if
  :: votes[HOLDER] && unseen[HOLDER] > 0 ->
     earlier = earlier + unseen[HOLDER]; later = later + unseen[HOLDER]
  :: else
  fi
#endif
}

/* A new process has a new timer, so only its date can show that the executor has stood still. */
inline hear(n, is_new) {
#ifndef OLD_HEARINGS_STILL_VOTE
  if :: (is_new -> error[n] > heard[1 - n] : unseen[n] > 0) -> votes[1 - n] = 0 :: else fi;
#endif
  votes[n] = 1; heard[n] = error[n]; unseen[n] = 0
}

inline tick(is_frozen) {
  now++;
  if
  :: is_frozen -> error[wrong]--;
     if
     :: wrong == EXECUTOR -> heard[0]--; heard[1]--; unseen[0]++; unseen[1]++
     :: else -> unseen[wrong]--
     fi
  :: else
  fi;
  if :: is_written && !is_down && !(is_frozen && wrong == HOLDER) -> left_on_timer-- :: else fi
}

inline step(to) {
  error[wrong] = to;
#ifdef TIMER_FOLLOWS_THE_DATE
  if :: is_written && wrong == HOLDER -> left_on_timer = left_on_timer - MORE(to, 0) :: else fi
#endif
}

active proctype machines() {
end:
  do
  :: atomic { now < END -> tick(false) }
  :: atomic { now < END && wrong != NOBODY -> tick(true) }
  :: atomic { wrong == NOBODY -> select(wrong : HOLDER .. EXECUTOR) }
  :: atomic { wrong != NOBODY && left_on_timer >= 0 -> if :: step(-2) :: step(0) :: step(2) fi }
  :: atomic { wrong != NOBODY && !error[wrong % NOBODY] && IS_SETTLED -> wrong = NOBODY }
  :: atomic { !has_rebooted -> is_down = 1; has_rebooted = 1; has_greeted = 0 }
  :: is_down = 0
  :: atomic { !is_down -> hear(HOLDER, !has_greeted); has_greeted = 1 }
  :: atomic { hear(OTHER, !votes[OTHER]) }
  :: atomic { !is_written && has_greeted ->
       send_request();
       if
#ifdef WRITE_TAKES_A_DATE_IN_DOUBT
       :: true ->
#else
       :: votes[HOLDER] && earlier == later ->
#endif
          is_written = 1; left_on_timer = LIFE; true_end = now + LIFE;
          ends_by_date = true_end + earlier;
          assert(ends_by_date == true_end)
       :: else  /* it is refused as `clock` */
       fi;
       earlier = 0; later = 0 }
  :: atomic { is_written && has_greeted ->
       send_request();
#ifdef READS_GO_BY_THE_EARLIER_DATE
       later = earlier;
#endif
       if
#ifdef NO_DATE_HIDES
       :: left_on_timer > 0 ->
#else
       :: left_on_timer > 0 && now + later < ends_by_date ->
#endif
          assert(now < true_end)
       :: else ->
          assert(now >= true_end || left_on_timer > 0);
          assert(now >= true_end || !IS_SETTLED || (!votes[OTHER] && wrong != NOBODY))
       fi;
       earlier = 0; later = 0 }
  od
}
