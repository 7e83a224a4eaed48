# K887: Calls wait while the executor and all its keepers are paused

State: Open

Found by a review of the manual (caveat X18). Promise 3 wants them to end within 2 s.

**Cause.** A rank leaves both alone, since after a pause of the whole machine it may merely be the first to run again.

**Left to try.** Not tried. The rank could replace them once it has itself run for 1 s while they stood still.
`test_a_machine_that_was_frozen_whole_keeps_its_executor` pauses no rank, and would have to.

**Test.** `tests/faults/test_shared_executor.py`, expected to fail.
