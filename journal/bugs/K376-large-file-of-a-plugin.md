# K376: Each worker read a plugin's largest file whole into memory

**Found by** an independent test of the engine adapters.

**How it showed.** A plugin's package had a link to a folder with a checkpoint of 3 GiB, and a worker's memory grew
by more than that.

**Cause.** Files were read in one piece to be hashed.

**Fix.** They are hashed as they are read.

**Test.** `test_a_large_file_of_a_plugin_is_not_read_into_memory` in `tests/engines/test_adapters.py`.

**Cost.** None. Such a file still takes its time to read.
