# K809: a damaged leaver makes a keeper give up its sound copy
State: Fixed

Found by an independent test of the fix of [K796](K796-drain-spreads-damage.md), which caused it. The next loss of a rack took 25 of 200 retained blocks.

**Cause.** Where the giver's bytes differed from both keepers', the second took them, whichever were the damaged ones.

**Fix.** A keeper whose bytes differ checks them against the write's checksums, and keeps a copy that passes. It takes the slices to be of one size. If they are not, it cannot tell, and the store keeps one copy of each version until a reader does.

**Test.** tests/membership/test_copies_on_the_move.py.

**Cost.** None, unless copies differ.
