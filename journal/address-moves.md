# An address that leads to A, then B, then A again

## The problem

With a fixed list nobody decides who serves an address. After a failover by DNS, a proxy or a
floating IP, a key is rewritten at B. When the address returns, A still has the old write, with a good
checksum. A may have run all along, or have resumed from a directory whose witness is intact, since B
was on another machine. To A it all looks like a quiet spell, or an ordinary restart.

## Options

Compared on paper; the last was built.

| Option | Why not |
|---|---|
| Start empty after any break | Loses every block at each restart, and does not help an A that never stopped |
| A term for each address, raised by whoever sees a change | An executor that knows no history gives B a term below A's, and A is then believed |
| The set of servers ever seen there; a node empties when it hears of a new one | Safe, but it cannot tell a successor from a predecessor. An executor that reconnects late, after an ordinary restart, empties a good node |
| **"Another server answered here N seconds ago": drop what is older** | Chosen |

Each node names its blocks with a random id, which a resumed directory keeps. An executor remembers
the last two ids at each address, in memory that outlives its process, and reports each one to the
next two nodes of the list. Before it uses a new link it asks them, and passes on the age of any other
server. They also tell those who asked when a new one appears, which reaches an executor whose link
to A has stayed open.

The rule can be repeated by every executor, and costs nothing after a restart: a predecessor was last
seen before its successor's first block. Only durations cross machines. A message's delay makes a
sighting look later than it was, which drops more and never less. `models/store.pml` shows that staged
writes must go as well as published ones.

## What no design could close

Without an arbiter on the path of each operation, knowledge has to arrive from somewhere.

- **Nobody is left who saw B.** A list of one node whose replicas have all restarted, for example. The
  returning A, its files and its clients are then in exactly the state of a history with no B. Any
  rule that emptied it would also empty it at every ordinary restart.
- **Those who saw B cannot be reached.** Waiting for them would make one sick node stop its
  neighbours. Executors wait a quarter of a second and go on.
- **A and B both serve at once.** A read from A can come before the news of B does.

Two gaps are this design's own. Only two neighbours are told, and they keep it in memory. And a
virtual machine whose boot clock stood still while it was frozen takes its blocks for newer than they
are; a lease from etcd rests on the same clock. A store that must survive all this uses etcd.

## News that is held up

Sightings travel as ages, since clocks are not compared. In 1 of 100,000 seeds one sat in a cut link for
3 s, seemed that much newer, and made a restarted node drop good blocks. Each such message now also gives
the age of its link. The receiver's own figure for that age, less the sender's, is a lower bound on the
delay, and is added. A bound in the other direction would keep stale blocks, so the sender's figure is
stretched by 5% for clock rates; on an old link that leaves little of the correction.
