# K896: A second reboot revives expired blocks on a drive that was out

State: Fixed

Found by an independent test of the fix of [K811](K811-expiry-misses-unopened-drive.md). A machine rebooted, and the node's only drive did not answer. Its chats were stored again with 2 s to live.
A second reboot brought the drive back, and 20 of 20 expired chats reloaded.

**Cause.** The spare log in the cache folder was named by the id in the directory's header, which is blank while the id is a guess. The next start knew its id, and read another file.

**Fix.** The spare is named by the id that the node goes by. So nodes that guess no longer share one file either.

**Test.** `tests/store/test_guessed_ids.py`.

**Cost.** None in speed or format. It needs the cache folder to last: without it the node neither guesses its id rightly nor has a spare log.
