# K732: a listed node that starts empty during an upgrade finishes it alone
State: Open

Found by an independent test of the operator's tools. The earlier release then refuses that node's directory.

**Cause.** A listed node with new folders takes the newest level, since it cannot tell a new store from an old one.

**Left to try.** One whose drive is only unread now starts at 0.10's level. An empty one could start at the last release's level and say that it is new. A replica that has heard that from every node would add the upgrade's entry.

**Test.** Its script, among tests/known_bugs.
