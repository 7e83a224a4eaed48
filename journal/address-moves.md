# An address that leads to A, then B, then A again

**Replaced.** Blocks no longer change, so A has missed nothing, and terms and sightings are gone. The last commit with them is a72ce54.

## The problem

With a fixed list nobody decides who serves an address. After a failover by DNS, a proxy or a
floating IP, a key is rewritten at B. When the address returns, A still has the old write, with a good
checksum. A may have run all along, or have resumed from a directory whose witness is intact, since B
was on another machine. To A it all looks like a quiet spell, or an ordinary restart.

## The address as the arbiter

We first left it all to the executors (below), and argued that nothing more could be known: once all who saw B
have restarted, A is in the state of a history with no B. That gave the nodes no part. A can look for itself.

| Option | Verdict |
|---|---|
| Drop plain keys once no executor that could have seen a move is left | Breaks promise 2 with no fault, whenever the last replica closes. And an executor whose link to A stays open sees nothing |
| A dials the address, and drops its plain keys when it finds another node | Not enough: A may be paused, down or cut off for the whole visit |
| **The same, but only a dial renews a term, and a newcomer waits out a term** | Chosen for names, proxies and NATs |
| A term for the node's own IP address too | Every node would wait at its start, and lose its plain keys at each restart |
| **Ask the kernel when that address was added** | Chosen for those. It knows through any pause or restart |

A term's random name is mixed into the ids of plain keys, as a range's version is with etcd. So nothing is
scanned or dropped, and placed keys are untouched. Release 0.2 would serve the unmixed names from a directory
in which they have since been replaced, so the format's version rose to 3.

Promises 2 and 6 pull against each other here. To keep its plain keys through any 10 s cut, a node needs a
term of over 10 s. Every newcomer, and every node back from a longer cut, would then wait over 10 s. So the
term is short, and a dial that gets through to the address and finds nobody also renews it, for up to 10 s.
A break between a proxy and the node then loses nothing. A cut between the node and the proxy loses its plain keys.

The term was first 2 s. It is now 3.5 s, the least that outlasts a pause of 3 s and a gap between dials. A newcomer then
takes plain writes after 3.9 s, and `wait_ready`, which must cover that, waits 6 s for starting nodes in place of 5. A data
directory keeps each term's end, so a restart within it loses nothing. The file needs no sync: an old copy has run out.

It has since become 10.8 s, and neither single dials nor those that find nobody count: see [K13](bugs/K13-pause-behind-a-name.md) and
[K2](bugs/K2-address-returns-for-a-moment.md).

A directory of release 0.2 has plain keys under their bare ids. The first term after the upgrade takes those over, unless
a dial has found another node by then. They are as safe as that release left them.

Two rules came from the dial that finds nobody. A dial that connects and then hears nothing counts only if the three after
it connected too, since the node may have been cut off just then. And a newcomer begins its wait again after
any 0.6 s in which it did not answer itself.

`simulation/membership/addresses.py` runs the shipped terms through moves, pauses, cuts and restarts, and catches six
planted bugs. In its first form, 1 of 400 seeds gave two owners: the address went back to A for 20 ms, between
two of B's dials, just as A's cut ended. No rate of dialling excludes that, so the simulated address now stays
for 0.7 s wherever it goes.

**What cannot be known:** that an address leads others to another node, while each of the node's own dials
leads to itself or to nobody.

## Executors as witnesses

We meant to delete these. But that last case is common: an IP address that two machines have at once, while the
network moves its route, or a name that some have cached. Executors that meet both nodes catch it, and nothing else
does. They also drop placed keys, which a term leaves alone. The options were compared on paper.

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

It fails if nobody is left who saw B, or if they cannot be reached: waiting for them would make one sick node
stop its neighbours. Only two neighbours are told, and they keep it in memory. And a virtual machine whose boot
clock stood still while it was frozen takes its blocks for newer than they are. Terms and etcd's leases rest on
the same clock.

## News that is held up

Sightings travel as ages, since clocks are not compared. In 1 of 100,000 seeds one sat in a cut link for
3 s, seemed that much newer, and made a restarted node drop good blocks. Each such message now also gives
the age of its link. The receiver's own figure for that age, less the sender's, is a lower bound on the
delay, and is added. A bound in the other direction would keep stale blocks, so the sender's figure is
stretched by 5% for clock rates; on an old link that leaves little of the correction. So news is now dated by
its receiver's clock ([K11](bugs/K11-late-news.md)), and drops only plain keys ([K14](bugs/K14-spoiled-witness.md)).
