# K206: a call in the middle of an update left a private replica refusing for good

**Found by** an independent test of the core. The first fix of [K8](K8-private-switch-put-off.md) caused it.

**How it showed.** One update ended on all ranks, and no call followed. A call then fell inside the next. Every later call was refused
until somebody passed `same_weights=True`.

**Cause.** Those are also the calls of a program that repeats a switch, so a rank that got a call while it was behind stopped trusting its count.

**Fix.** The rule is gone: a plain switch is an update, as the manual says. The rule guarded only against a repeat with no call before it.
A repeat after a call was always taken for an update, since it looks just like the most ordinary one. What stays of the rule is for ranks that
switched before they had ever met, one of which may have restarted unseen.

**Test.** `test_a_call_in_the_middle_of_an_update_costs_only_that_call` in `tests/client/test_private_switches.py`. In the simulation a
caller now gives its word only after a restart, or a switch before its rank was ready. Any other lasting refusal fails the run.

**Cost.** A program that repeats a plain switch, against the manual, is refused until the next update begins, and can then mix weights.
Release 0.5 caught those repeats that had no call before them.
