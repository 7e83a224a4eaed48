# K973: models with sliding windows store five to six times what the next turn reads

State: Open

In an independent test, with five window layers for each full one, a prompt stored 768 blocks, and its next turn read 148. The rest serve only requests that branch off earlier.

**Cause.** All groups of layers are in one chain, and a match stops at the first gap. So every block of a window is stored, or a filler of its size.

**No fix was tried.** The chain would hold only full attention, and windows would be stored at a few points, such as the ends of turns. That changes the keys of such models, and what routers compute.

**Test.** `tests/engines/test_vllm_known_bugs.py`: `test_a_chat_with_windows_stores_little_more_than_its_next_turn_reads` is expected to fail.
