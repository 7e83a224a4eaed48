# K709: a bad sector in kvpact.blocks kills the node
State: Open

Found by an independent test of the disk tier. It died of SIGBUS at each reload of that block.

**Cause.** Every such signal was taken for a full file system.

**Fix.** The node tries the page for 10 s, and then makes a hole of it, so its blocks fail their checksums. The kernel's own reads raise no signal, so a thread reads the file once after the start, and makes a hole of each page that stays unreadable for 10 s. A first fix did that at the first error, and a test of it lost sound blocks. A sector that goes bad later under a large slice still closes the reader's link until its room is reused.

**Left to try.** The wait is in the signal handler, on the node's loop. Giving up sooner loses sound blocks, as the first fix did. So a reload would have to check that its pages are in memory, and have a thread read the others, as for a `--disk`. That was not built.

**Test.** tests/store/test_unreadable_data_dir.py, where one test of the standstill is expected to fail.

**Cost.** A data directory on a disk is read once after each start. The node stands still while it tries a page.
