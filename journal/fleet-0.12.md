# The large runs of release 0.12

## The question

This release changes how a node sizes its window (K965), where new blocks go beside an absent node (K967), and how a node is tried (K966). Each does well on one machine.
But [earlier changes of that kind](lost-designs.md#what-did-not-carry-over-to-vms) did so too, and made faults cost more on VMs, whose round trips vary and whose cores are withheld. One machine has neither.

So: on 48 VMs, are calm hits on time, and those after a lost rack or a power cut, at least those of 0.11 on the same cluster? If not, those changes go. Nobody expects 99% on time there, so 192 nodes are not planned.
