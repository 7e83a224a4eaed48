# Where the manual promised less than the brief

A review of release 0.3 (10c6a28) found 45 places where a document promised less than the brief or the design's
contract, or contradicted another document. This page says what became of each. The [index of bugs](bugs/README.md)
says which of the ids are fixed, and the README lists the others. A *limit* is a place that was judged to break no
promise; the reason is given, so that a reader can disagree. An independent review agreed with those that are left, and made
known issues of parts of 32, 36 and 40.

| Place | What the manual said | Outcome |
|---|---|---|
| 1 | A reused id or label can mix two attempts | K1 |
| 2 | A snapshot, or an address that leads to two nodes, brings a replaced key back | K5, K2 |
| 3 | Valkey can serve replaced writes | K3 |
| 4 | So can a frozen machine, or a restored etcd | K5, K4 |
| 5 | "No old weights" holds for the rank that switched, and not after `same_weights` | Limit: a rank that has not switched still runs the old weights, and a rollback is itself a switch. A switch returns earlier completions only so that their slots can be freed. K41 and K51 were real faults there |
| 6 | A restarted executor forgets the names that it has left, and plain keys do not know their generation | Limit: other replicas rightly use a name that this one has left, so only the caller knows what a name means. The README says that names are trusted |
| 7 | The adapters do not see weights that are written past the engine | Limit, in the README: the engine's own cache does not see them either. Routes through the engine were K42, K46, K97, K105 and K179 |
| 8 | A `harmless` entry and a client's media `uuid` are trusted | Limit, in the README. vLLM's scheduler may get only the id, and not the media; an id that was hashed with processor arguments looks like a digest of content |
| 9 | A retirement can be missed or forgotten | K6 |
| 10 | A placed key can be `stored` twice | K7. Two copies of one prefix on different nodes have different keys, and both are whole |
| 11 | The checksum does not find forgery | K26 |
| 12 | A full node drops a write and the one before it after 7 s | K9, K113, K114, K181 |
| 13 | A node behind a name forgets plain keys after 3 s | K13 |
| 14 | A rejecting firewall evicts a node after 8 s | K12 |
| 15 | Ranges move empty, an outage of etcd costs plain keys, and placed keys expire | K187, K12, K16 |
| 16 | A read right after `stored` can miss, and a kill loses such blocks | K10, K9 |
| 17 | Small blocks are evicted early | K54, K115, K117 |
| 18 | Valkey keeps a weaker form of "saved means readable" | K15 |
| 19 | A data directory is emptied by a `chmod`, a reboot or other flags, and can fill a file system | K14, K24. Limit: nothing is flushed to disk, so a reboot counts as a lost machine |
| 20 | Replicas that spell an address differently share nothing | Limit: two spellings may be two nodes, so they miss |
| 21 | `undecided`, and waits without a majority | K22. The verdicts are equal even where the reasons differ |
| 22 | Operations that move, queue or trickle take over 2 s | K21, K29, K27 |
| 23 | So do some just after a switch | K29 |
| 24 | The contract counts a majority more narrowly than the manual | K22 |
| 25 | Deadlines are overrun, and Valkey keeps slots past them | K30, K23 |
| 26 | A submit can take over 1 ms | K31 |
| 27 | A step of vLLM waits for matches | K184 |
| 28 | Memory has allowances | Limit: each has a bound. That on staged writes rises with a silence, for at most 15 s. Growth without one was K67, K69, K70, K192 and K25 |
| 29 | Offloads are shed where replicas' links are the limit | K17 |
| 30 | Nodes are taken for sick in large fleets, and on full cores | K18, K19 |
| 31 | Healthy operations fail | K34, K37 |
| 32 | Placed keys need etcd after all | K33, K103, K383 |
| 33 | Recovery takes over 10 s | K32 |
| 34 | A private generation stalls after a rank's restart | K8, K22 |
| 35 | A recovering node gets more than its share | K39 |
| 36 | Work is refused only while all nodes are sick | K384. Limit: work for one sick node fails at once, with its reason, and the rest goes on |
| 37 | The checker excuses more than the promises do | K65, K339 |
| 38 | Hits under overload differ between documents | No promise: these are figures of different runs |
| 39 | The fleet was measured at a smaller scale | No promise: the manual says what was run |
| 40 | The secret does not cover Valkey, metrics or other local users | K26, K389. Limit: metrics hold no block |
| 41 | `layout_parts` reach the nodes, though text is said to be digested | No conflict: the adapters digest their text before they pass it as `layout_parts` |
| 42 | The adapters have not run on a GPU | Limit, in the README |
| 43 | `status` does not apply to Valkey, the bench needs 32 bytes a slice, and ids have 64 bits | Limits of those tools, each with a clear error |
| 44 | An upgrade empties the adapters' caches, and cannot be rolled | The changelog gives each step. K59 was a real loss there |
| 45 | The help of `status` left out its exit status 2 | The help was mended |
