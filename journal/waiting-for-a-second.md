# How long an offload waits for its second copy

## The problem

The executor orders a node to copy a write to the second, and then heard nothing until a whole parcel had arrived. It took any word from the first node for progress.
So a slow second and a silent one looked alike, and each was handled as if it were the other.

- **K531.** An offload waited up to 1.6 s for a rival, and then 0.8 s for each of two silent seconds. The promise is 2 s.
  With cuts between nodes and 20 ms of delay, 24 of 30 simulated seeds broke it.
- **K526.** A rival's long transfer prolongs the wait behind it, but a second copy did not count as one. The waiter failed as `rival_write`, with no fault.

## Options

| Option | Verdict |
|---|---|
| One deadline for the whole offload | Fails healthy copies on slow links. Not built |
| Count every open copy as a long transfer | Ends K526, and makes K531 worse. Not built |
| **The node says each heartbeat that it hears the second, and the executor says how much silence it can still bear** | Built |

All seconds together get 1.3 s of silence, less what a rival or a fault has cost already, and 0.15 s at least.
An offload that nothing has held up bears 0.8 s from its first second, as before.

## What I got wrong

At first a copy counted as a long transfer once it was heard of 0.5 s after its start. A cut that heals looks like that too, and a waiter passed the status on to its own copy.
1 of 40 seeds still failed. Now the heartbeats are counted.
The least silence was 0.3 s at first. After a wait of 1.6 s that left too little for the verdict, in 1 of 50 seeds.
