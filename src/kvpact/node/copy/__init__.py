"""Blocks on their way from one node to another: for handovers, second copies and hot prefixes.

A *giver* asks a *taker* which of some writes it lacks (`Check`), and sends those in *parcels*. The
bytes go from arena to arena on the pump, under turns on both nodes' links. `copier.py` has that
conversation, `sender.py` and `receiver.py` its two ends, and `shelf.py` the blocks.
"""
