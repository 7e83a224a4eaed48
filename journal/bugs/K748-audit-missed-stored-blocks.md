# K748: Two runs of the audit missed stored blocks

State: Open

Found by [the independent check](../independent-check.md). Seed 201 lost a block with two copies for up to 14 s, and seed 202 three blocks
of a prefix.

**Cause.** Unknown. K690, K763 and K765 have such symptoms, but neither run has been traced or repeated since their fixes.

**Test.** None.
