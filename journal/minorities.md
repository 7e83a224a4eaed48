# No eviction by a minority

## The problem

Only nodes that reach etcd can edit the map. When etcd's rack was cut off, its two nodes evicted the six that ranks still used.
`python -m benchmarks.fleet_faults etcd-rack` showed four new maps with 0.9, and shows none now.

## The rule

While more members are out of an editor's reach than answer it, its count of their silence stands at zero. Exactly half may be evicted, so one rack of two can be lost.
A refused connection, a planned restart and a drain are evidence, so such members count on neither side.

| Other option | Why not |
|---|---|
| Only hold the evictions back, and let the count run | After the cut the nodes return one by one. Once half are back, the rest go at once. It is a planted bug of the simulation |
| Evict anyway after some minutes | It is the same mass eviction, later |
| Ask the ranks | Those in the cut rack say the same as the editor |

The price is that a store which truly loses most of its nodes to silence needs its operator, or new nodes.

"If the old nodes are dead, just start new ones" must still work with 2 new nodes for 24 old. Age does not tell newcomers from survivors, since a store may be cut just
after its start, and neither does whom a node has met. The map does: each range of a newcomer still lists a silent holder. A minority with no range wholly its own may evict.

## A reboot of all nodes

The 12 to 25 s of release 0.7 had already gone in 0.9, so nothing was changed. From when all nodes listen, `python -m benchmarks.fleet_faults reboot` has offloads fail for 3.8 and
4.0 s with 8 nodes, and 4.1 s with 24; 0.9 has 4.0 and 4.1 s. The processes took another 1.0 to 1.2 s and 3.2 s to start on four cores.
The ranks' ramp is 3.2 s of the 4. It stays, since every node is then dialled by every rank at once.
