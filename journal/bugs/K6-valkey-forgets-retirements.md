# K152, K85: retirements on Valkey were forgotten, slow, or refused

**Found by** a review of the manual's stated limits (K6), and independent tests of Valkey as the store.

**How it showed.** A server that restarted without its files took a retired generation again (K6). After 10,000
retirements, 117 of 1,600 offloads were stored (K152). `retire` failed on a full server with `noeviction` (K85).

**Cause.** A retirement was only a function library. Nobody loaded it again, each batch searched all libraries for
it, and Valkey loads none while it is over `maxmemory`.

**Fix.** kvpact's library keeps the list, and checks it in each claim, write and read. The marks stay, as the record on
disk. An executor exchanges lists with a server when it connects, and with some server every 1 to 3 s. A server hears
from all members before it takes its hash slots. On a full server, `retire` first deletes the generation's blocks.

Executors and `retire` also note the list on their machine, by the store's addresses. A server that has lost its files, or
has only older ones, learns it from there. A new store at the same addresses looks the same, and so refuses those names too.

**Test.** `tests/valkey/test_retirements.py`. After 10,000 retirements, 1,600 of 1,600 offloads were stored (*once*).

**Cost.** Each executor keeps the list, and fetches it whole after each retirement. A retirement by the command of an
earlier release takes some seconds to be refused by this release's replicas.

**What is left.** Every server has lost the retirement, and no machine that noted it runs a replica before the straggler
does. That equals a first use of a new store. To miss there, kvpact would have to refuse every generation.

**How it ended.** Retirements are now entries of the store's log: see [write-once blocks](../valkey-write-once.md). It is lost
only with every server's files and every machine's copy.

**A further attempt on Valkey** had a restarted server withhold its old blocks until a rank vouched for its log. It is not in the code: no independent test saw it, and if all servers restart and one stays away, all earlier blocks would miss.

**Asking the other servers.** That attempt failed because it wanted a log that was known to be whole, or all logs. A cluster allows a weaker rule at almost no cost, since Valkey itself stops once half of the primaries are lost.
Before its first work, a server that has started with keys is given the saved logs of half of the primaries, itself included. Above 16 primaries that is 7 of 15 drawn at random. So a ban holds unless about half of them are put back,
whichever servers are slow or out of a rank's reach. Before, one restored server was enough, if a rank on a new machine did not hear the others within 0.8 s.

The cost: while no rank reaches half of the primaries, such a server serves nothing. Our first version asked that of empty servers too, and failed the test of a new cluster whose other members are silent.
An empty server has no banned block, but can take new ones of a retired generation until a rank reaches another. See `backends/valkey/restarts.py` and `tests/valkey/test_lasting_bans.py`.

What stays is a lone server, a cluster of two, or half of a larger one. In one run they are saved, a ban succeeds, and they are put back. In the other they are saved and crash, with no ban.
Valkey keeps nothing outside those files, so the servers are the same, and the second run must hit.
