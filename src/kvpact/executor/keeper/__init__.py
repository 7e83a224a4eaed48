"""Each rank's keeper. It exists so that the scheduler need not start or watch a process.

The keepers of a machine's ranks meet at a socket. The one that binds it *acts*: it forks the
executor of them all. The others *stand by*: they hand it their ranks' descriptors, and take over
when it ends. A keeper ends with its own rank.

Why no two executors ever write to one rank's memory: an executor inherits the bound socket and
every standby's link. Nobody can bind the socket, and no standby moves on, until it is dead.
"""
