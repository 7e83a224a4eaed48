/* An offload gives a block an expiry while a node with an earlier write of it is out of reach.
 * It follows executor/transfer/owed_expiries.py. The executor lives until the node is back.
 *
 * Another replica may store the block anew on that node, and the request may be held up for any time.
 *
 * Checked: the executor never reads the earlier write after the time, and the later write stays.
 */
#define END 5

byte now, offload_s, age_s, written_s;
bit has_earlier = 1, has_later, was_stored_anew, is_owed, is_sent, is_done;

#ifdef ONLY_THE_AGE_IS_SENT
#define BEGUN_BY (now - age_s)
#else
#define BEGUN_BY (now - age_s < offload_s -> now - age_s : offload_s)
#endif

/* A link keeps its order, so work that is sent after the request is served after it. */
#ifdef WORK_GOES_FIRST
#define IS_READ is_owed
#else
#define IS_READ is_done
#endif

active proctype store() {
end:
  do
  :: atomic { now < END -> now++ }
  :: atomic { !is_owed -> is_owed = 1; offload_s = now }  /* with an `expire_s` of 0 */
  :: atomic { is_owed && now > offload_s && !was_stored_anew ->
       has_later = 1; was_stored_anew = 1; written_s = now }
  :: atomic { is_owed && !is_done -> is_sent = 1; age_s = now - offload_s }
  :: is_sent = 0  /* the link breaks */
  :: atomic { is_sent ->
       has_earlier = 0; has_later = has_later && written_s > BEGUN_BY; is_sent = 0; is_done = 1 }
  :: assert(!(IS_READ && has_earlier))
  :: assert(has_later == was_stored_anew)
  od
}
