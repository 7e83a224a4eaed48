# Designs that were built for 0.12, and whose code is lost

Three hand-ins of this round built most of what it asked for. CI refused each, and their commits are gone. **Nothing below is in the product, and no figure can be taken again from this repository.**
The figures come from those hand-ins' closing notes. Most are one run. They are here so that whoever builds these again knows what to expect.

## Why they were refused

The first two each failed in one new test that fails by chance; the second was a `KeyError` in a test's stand-in. The third's output was not kept.
Its whole CI had passed twice. But two new tests of generating vLLM servers had failed 13 of 24 runs on crowded cores: a starved node is taken for sick, so a hit becomes a miss, and tokens arrive in bunches.
They were left in, and are the likeliest cause. The 17,240 tests of 0.11 passed with a load of 60 to 80 on 32 cores, so the risk lies in new tests.

A test that fails when crowded must be mended before it lands, however often it has passed alone.

## What each gained

| Design | Gain | What was left |
|---|---|---|
| Lanes, long turns and frames of 128 MiB | One node's peak rose from 1,250 blocks of 16 MB a second to 5,700-6,100 on an idle host, and 4,100-5,700 with stolen time (stand-in bytes) | Agents had 100%, 99.9% and 23.5% on time. The bad run was not traced |
| The same, beside Valkey | 1.57, 1.52, 0.99 and 0.51 times its rate, from 2 MiB down to 4 KiB | At 4 KiB that may be a regression |
| A window for each distance (K965) | 97.6% hit on time from a far store | Two changes to the controller passed on reduced rigs, and cut a calm store of 24 nodes from 95% to 74% on time. Check at full size before landing |
| One life of a request for both engines | New prompts ran at 97% of no cache. A long hit took 89% of Mooncake's time | A step was held for up to 2.9 ms |
| Declining blocks that would be dropped unread | 96.8% of reloads on time | Hits were up to 3.4% under one LRU |
| Trials in both directions (K966) | 96.7% on time with inbound loss | It tried no link that carried over 5 MB/s |
| Spreading an absent node's lane (K967) | Its mates carried 94% of the others' load | |
| `kvpact drain --within` | 97% on time | |
| Checkpoints for recurrent and window models in vLLM | Granite 4, Qwen3-Next and LFM2 reloaded | |
| `kvpact plan` | Within 0.9 points of a real replay | |

## What did not carry over to VMs

On 48 VMs with 12-24% of their time stolen, and a network that ignored the mark of urgent packets, a match took 83 ms and almost no short reload was on time.
The third hand-in's link changes gained nothing there: 66% hit on time, against 68% before them. After a lost rack it fell from 48% to 20%, and after a power cut from 75% to 7%.
The guess, never traced, is that work which used to be shed now queued. Stolen time differs so much between clusters that only a control on the same one means anything.

With every feature on and 1 ms of delay, none of 40 reloads of 16 MB blocks was on time. That was not traced either.
