# K1271: At a change of the map, two racing offloads can both end as `stored`

State: Open

**Found by** an independent test, in 4 of 4,694 races while drains were begun and called off, and in none of 23,651 with no change. Each write is whole. The manual allows two only after 7 s, and these took under 1 s.

**Cause,** from reading. A claim that has turned back writes beside a rival that has stood still for 0.3 s, which two replicas with different maps do to each other. One of the four cases was too quick for that, so there may be a second cause.

**Tried.** Nothing. The one that turns back could give up its places, and begin again in the order of the later map.

**Test.** None yet: the race has not been staged so that it repeats.
