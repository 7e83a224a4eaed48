# K525: A flood on full links turns other tenants' work away

State: Open

**Found by** a measurement of floods. Other tenants' work was turned away, and their reloads were slower. In a fleet of 48 nodes they stored only 85% of their blocks.

**Cause.** [Its design entry](../tenant-fairness.md) has the earlier ones. One more: an overload was known after a second, but its flood only once that outweighed a link's last hundred or so jobs.
Until then everybody's jobs were shed.

**Fix, in part.** When an overload begins, the link judges the tenants by what they have offered since it became full, before it sheds any job.
On the modelled link, over 48 seeds, the others had none of 11,746 offloads shed, and 24 before. The fleet's run was not repeated.

**What remains.** A flood with under 70% of the traffic is owed as much as the busiest other tenant. Beside only a few tenants, that part and theirs can overload the link together.
Left to try: owing it only the least part while the link is overloaded.

**Test.** tests/tenants/test_flooded_links.py, where the flood beside five tenants is expected to fail.

**Cost.** A tenant whose burst overloads a link counts as a flood sooner.
