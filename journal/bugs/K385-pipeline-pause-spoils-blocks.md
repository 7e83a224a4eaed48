# K385: Blocks that a pipeline spoils at a pause reach other replicas

**Found by** an independent test of the engines' adapters, on whole vLLM 0.36 servers.

**How it showed.** A server with two pipeline stages was paused with `mode=keep` under load. Its own answers
were wrong, as they are with no connector. Then 17 and 19 of 120 answers of a second server, which was never
paused, were off by up to 0.4.

**Cause.** In vLLM's second model runner, the first stage takes in a sampled token as many steps later as there
are stages (`PPHandler.queue`). Only `AsyncScheduler` makes a request wait that long. The plain scheduler relies
on the engine planning other steps meanwhile, and a paused engine plans none. After the pause the request runs
on an older token, and its block gets the hash of the right one. The connector trusted every planned step.

By vLLM's source, three stages or more need no pause, since an idle pipeline plans only one empty step
(`_idle_step`). 0.31 has the same queue in its second runner. Neither was run on a whole server.

**Fix.** The rule names the cause, and not the pause. `stages.py` notes which requests each of the last steps
sampled for. One that runs again too soon is sound only up to the tokens that it had computed before. So are
the requests that later hit its blocks in vLLM's cache. Pipelines on that runner also have a new identity, since
earlier releases may have stored such blocks.

**Test.** `tests/engines/test_vllm_provenance.py`, the tests of a pipeline. The rig's model now has the late
token. On whole servers, with 89 pauses, 37 of the writer's answers were wrong and none of the reader's 120. The
reader reloaded 1,350 blocks, against 1,387 with no pause. vLLM's own wrong answers remain.

**Cost.** Such pipelines start with an empty cache after the upgrade, and keep a set of requests for each of their
last steps. On XPU with `VLLM_XPU_PP_MICROBATCH=0` the token comes sooner, so some right blocks of answers may
not be stored. A server with one stage pays nothing.
