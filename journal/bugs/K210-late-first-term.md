# K210: plain keys behind a name or a proxy begin after 12 s

**Found by** the fix of [K13](K13-pause-behind-a-name.md), whose cost it is.

**How it shows.** A node of a fixed list that is new at such an address, or was away for over 10.8 s, takes plain keys 12.2 s
after it first finds itself there. Promise 6 allows 10 s. Placed keys, a node's own IP address, `--fixed-address` and etcd
are not affected.

`python -m audit moves` shows it, and so exits with 1. Seeds 1 to 4 gave 165 flags for failed work or a blamed node. Each was for plain keys, and came from
a failure 10 to 12.5 s after a move or a long absence. With a term of 7 s, as a control, seeds 2 to 4 had none of their 157.

**Cause.** It waits out any other node's term, 5% for clock rates, and a gap of 0.8 s.

**Why both promises cannot hold.** Take two runs in which A is cut off for 9.9 s. In the first nothing else happens. In the second
the address goes to a fresh B at once, a fresh replica stores a key there, both end, and the address returns. A and its readers see
the same. The first run needs a hit, and the second a miss. Only a B that waits for over 10 s keeps the second from happening. A node
that returns is no better off than B, since another may have had the address meanwhile.

| Other designs | Why not |
|---|---|
| The other nodes of the list record who has the address | A list of one has none. And all addresses can move together, as in a failover to another site |
| The executors record it | A fresh replica that met only B can end before A returns |
| No wait after dials that found nobody | A firewall may turn away only the node's own dials ([K2](K2-address-returns-for-a-moment.md)) |
| A shorter term, such as 7 s | It loses stored blocks at a break of 7 to 10 s, which is worse than a late start |
| A neighbour lets B begin early, and A asks it after a break of 7 s | Only in longer lists, and A then loses its keys if that neighbour restarts or is away too |
| No wait for a node that proves itself the last one here | Nothing proves that. Its files, its term and its callers' notes are the same whether or not B had the address, and B's term may still run |
| The list's entry pins the node's id | Replacing a node would change the list, which empties the store. `--fixed-address` already says as much |

A node does not wait where the runs differ: at its own IP address, or if it or its predecessor at the socket is back within the term.

**Test.** `tests/known_bugs/test_store_node.py`, for a new node and for one that is back.

**How it ended.** [Blocks never change](../write-once.md). There are no terms, so plain keys work at once.
