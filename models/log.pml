/* How one entry of a store's log spreads. It follows protocol/revocations.py,
 * node/serve/logs.py and executor/transfer/log_exchange.py.
 *
 * An operator gives the entry to two nodes. Nodes and ranks restart with what they have saved, and
 * a node may also be put back to before the entry, with the revoked block. Each link carries
 * messages in order, and breaks when either end restarts. The last rank is of another store, whose
 * list names the same nodes.
 *
 * Checked: a node never serves the block once it has confirmed, unless it was put back. Even then
 * it serves no rank that has ever known of the entry, and every rank that had a link to a node as
 * that confirmed gets to know. No rank of the other store is told of it.
 *
 * With ERASURE the entry erases a tenant, and revokes the writes of its era 0. The first node has
 * such a write. Nodes and ranks copy it, and ranks store new writes. Checked too: no copy of it
 * ever escapes the entry, and the entry takes no new write of a rank that knew of it.
 */
#define NODES 2
#ifdef ERASURE
#define RANKS 2
#else
#define RANKS 3
#endif
#define IS_OF_THE_STORE(r) ((r) < RANKS - 1)
#define AT(r, n) ((r) * NODES + (n))

mtype = { CLOSED, COMPARING, OPEN, IDLE, LOADING, LOADED };

bit in_force[NODES], saved[NODES], confirmed[NODES];
bit knows[RANKS], noted[RANKS];  /* in memory, and in its machine's cache folder */
mtype link[RANKS * NODES] = CLOSED;
bit to_node[RANKS * NODES], to_rank[RANKS * NODES];  /* the entry is on its way */
bit ever_knew[RANKS], is_due[RANKS * NODES];         /* only for the checks */

bit holds[NODES], era[NODES];           /* the erased write, and the era that its copy there has */
mtype copying[RANKS] = IDLE;
bit copy_era[RANKS];

#define SERVES(n) (holds[n] && (era[n] || !in_force[n]))

hidden byte i;

inline close(at) {
  link[at] = CLOSED; to_node[at] = 0; to_rank[at] = 0; is_due[at] = 0
}

inline node_learns(n) {
  for (i : 0 .. RANKS - 1) {
    if
    :: !in_force[n] && link[AT(i, n)] != CLOSED ->
       is_due[AT(i, n)] = IS_OF_THE_STORE(i);
#if defined(LOG_HAS_NO_STORE)
       to_rank[AT(i, n)] = 1
#elif !defined(NODE_TELLS_NO_RANK)
       to_rank[AT(i, n)] = IS_OF_THE_STORE(i)
#endif
    :: else
    fi
  }
  in_force[n] = 1;
#ifndef CONFIRMED_BEFORE_SAVING
  saved[n] = 1
#endif
}

inline rank_learns(r) {
#ifndef NEWS_IS_NOT_PASSED_ON
  for (i : 0 .. NODES - 1) {
    if :: !knows[r] && link[AT(r, i)] == OPEN -> to_node[AT(r, i)] = 1 :: else fi
  }
#endif
  knows[r] = 1; ever_knew[r] = 1;
#ifndef RANK_KEEPS_NO_COPY
  noted[r] = 1;
#endif
  assert(IS_OF_THE_STORE(r))
}

inline take_copy(n, its_era) {
#ifdef COPY_GETS_THE_TAKERS_ERA
  holds[n] = 1; era[n] = in_force[n];
#else
  if :: its_era || !in_force[n] -> holds[n] = 1; era[n] = its_era :: else fi;
#endif
  assert(!(SERVES(n) && in_force[n]))
}

inline restart_node(n) {
  in_force[n] = saved[n];
  for (i : 0 .. RANKS - 1) { close(AT(i, n)) }
  skip
}

proctype node(byte n) {
end:
  do
  :: d_step { node_learns(n); confirmed[n] = 1 }
  :: d_step { saved[n] = in_force[n] }
  :: d_step { restart_node(n) }
  /* It is put back. */
  :: d_step { saved[n] = 0; confirmed[n] = 0; restart_node(n) }
#ifdef ERASURE
  :: d_step { SERVES(1 - n) -> take_copy(n, era[1 - n]) }
#endif
  od
}

#ifdef REQUEST_BEFORE_COMPARING
#define MAY_ASK(at) (link[at] != CLOSED)
#else
#define MAY_ASK(at) (link[at] == OPEN)
#endif

proctype connection(byte r; byte n) {
end:
  do
  :: d_step { link[AT(r, n)] == CLOSED -> link[AT(r, n)] = COMPARING }
  :: d_step { link[AT(r, n)] == COMPARING ->
       if :: in_force[n] && IS_OF_THE_STORE(r) -> rank_learns(r) :: else fi;
       link[AT(r, n)] = OPEN; to_node[AT(r, n)] = knows[r] && !in_force[n] }
  :: d_step { to_node[AT(r, n)] -> to_node[AT(r, n)] = 0; node_learns(n) }
  :: d_step { to_rank[AT(r, n)] -> to_rank[AT(r, n)] = 0; rank_learns(r) }
  /* A request, which follows all that the rank has sent before. */
  :: d_step { MAY_ASK(AT(r, n)) && !to_node[AT(r, n)] ->
       assert(in_force[n] || !(confirmed[n] || ever_knew[r]));
       assert(!is_due[AT(r, n)] || to_rank[AT(r, n)] || knows[r]) }
#ifdef ERASURE
  /* A new write, which gets the node's era. */
  :: d_step { MAY_ASK(AT(r, n)) && !to_node[AT(r, n)] ->
#ifdef NEW_WRITE_GETS_NO_ERA
       assert(!knows[r])
#else
       assert(in_force[n] || !knows[r])
#endif
     }
  :: d_step { MAY_ASK(AT(r, n)) && !to_node[AT(r, n)] && copying[r] == LOADING && SERVES(n) ->
       copying[r] = LOADED }
  :: d_step { MAY_ASK(AT(r, n)) && !to_node[AT(r, n)] && copying[r] == LOADED ->
#ifdef ERA_IS_READ_AFTER_LOADING
       copy_era[r] = knows[r];
#endif
       copying[r] = IDLE; take_copy(n, copy_era[r]) }
#endif
  :: d_step { close(AT(r, n)) }
  od
}

proctype rank(byte r) {
end:
  do
  :: d_step { knows[r] = noted[r]; for (i : 0 .. NODES - 1) { close(AT(r, i)) }; skip }
#ifdef ERASURE
  :: d_step { IS_OF_THE_STORE(r) -> copying[r] = LOADING; copy_era[r] = knows[r] }
#endif
  od
}

init {
  byte r, n;
  atomic {
    holds[0] = 1;
    for (n : 0 .. NODES - 1) { run node(n) }
    for (r : 0 .. RANKS - 1) {
      run rank(r);
      for (n : 0 .. NODES - 1) { run connection(r, n) }
    }
  }
}
