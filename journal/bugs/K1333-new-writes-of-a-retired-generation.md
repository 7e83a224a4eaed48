# K1333: A restored node stores and serves new blocks of a retired generation

State: Open

**Found by** the first draft of the scenario `restores`, in 32 of 40 seeds. A node is put back to before a retirement, the nodes that know of it are away, and a rank
that has no copy of the log still runs the retired weights. Its offloads succeed, and then hit. Promise 5 allows no hit from that generation. It has not been run on real processes.

**Cause.** The node withholds only its old writes, since every ban that covers a new one must have reached it. That is true of an erasure, which covers only earlier writes.
A retirement covers later ones too. The bytes are those that the rank has just computed with its own weights, and no block from before the restore is served.

**Fix.** None was tried. Serving no new write either until the log is whole would end it, but then a rebooted node would be of no use while another is away.

**Test.** In [test_found_by_seeds.py](../../tests/simulated/test_found_by_seeds.py), expected to fail. `restores` makes no offload under the retired generation until this is fixed.
