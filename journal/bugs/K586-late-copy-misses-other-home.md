# K586: Some keys of a prompt that got `copies=2` late miss while a rack is away

State: Fixed

Found by an independent check of clients' records under faults. Later matches named either home of a shared prompt, and only one had a
second copy.

**Cause.** A walk could not see which blocks have two copies.

**Fix.** `Reach.paired` says so, and a match names that home. Keys from before the second copy may still name the other.

**Test.** `tests/simulated/test_finding_copies.py`.

**Cost.** One more field in a message.
