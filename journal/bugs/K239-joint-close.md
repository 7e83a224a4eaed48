# K239: ranks that close together can wait 3 s, and report `undecided`

**Found by** an independent test of the client, with no fault, in about one close in 20.

**Cause.** A rank that had not voted failed its calls alone and ended. Those that had voted yes were left without a majority.

**Fix.** A closing rank seals the epoch, as its leaving would make the others do. It stays until it and its linked peers know how that ends, for at most
0.4 s as before. It offers no ticket for a next epoch.

Staying only until it knew the end itself was not enough: the simulation lost its last word to a peer.

**Test.** `tests/simulated/test_verdict_delivery.py`.

**Cost.** `close()` takes a seal's few round trips more, and up to 0.4 s more while a peer is silent.
