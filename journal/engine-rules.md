# Four rules for the engines

Independent tests of 0.12 found wrong answers, leaks and false words in both adapters. Each earlier fix had mended one endpoint or one moment. These rules replace those guards.

## A name never stands for content that is at hand

[K1174](bugs/K1174-rendered-uuid.md), [K1175](bugs/K1175-uuid-with-several-api-processes.md), [K1264](bugs/K1264-uuids-cross-tenants.md). An item that comes with data is named by its owner and its data. The hard part is a name that comes alone.

| Option | Verdict |
|---|---|
| Let such a request skip the store | vLLM's own caches would still answer about the earlier image. And an item with no data that no cache has would reach the worker |
| Keep the table of last contents where all API processes see it | The media themselves are in one process's cache, so the others would refuse anyway. It would add a shared file for that |
| Refuse where the last content is not known | Chosen. A client that names media must be ready for a refusal already, since vLLM's cache evicts |

vLLM 0.36 lets a decoder get an item's hash and shape with no data. Naming the prefill's item by its data would have broken that. So the render server makes each hash a digest of the data. A hash alone then names the same as its data does, on every server and with no table. Any other hash names nothing.

For that the plugin must run in the render server, which has no connector to show that kvpact is in use. So it runs in every render server where kvpact is installed. `VLLM_PLUGINS` turns it off.

A program that calls the engine renders before it names the tenant. My first thought was a field in the rendered prompt, but beam search builds its prompts anew and keeps only the hashes. So the hash itself carries the claim, as a subclass of `str`.
If two of its tenants use one `uuid` in turn, the first is refused rather than given its own image, since that was looked up before the tenant was known.

**Cost.** One SHA-256 of each rendered item. Stored blocks of named media miss once, since their names have changed.

## Whether a request shares anything is decided once

[K1176](bugs/K1176-tenantless-requests-share-media.md), [K1177](bugs/K1177-render-drops-a-misplaced-tenant.md). The media's owner had rules of its own, which differed from the scheduler's in four ways. Now both call `checked` and `terms_of_request`. A render endpoint passes on the result.

## A write is as old as its request

[K1178](bugs/K1178-stored-after-erasure.md). I weighed these, by reading the code:

| Option | Verdict |
|---|---|
| Placed keys carry the tenant's era at their match | The manual lets a tenant store again under the same keys, and callers may save keys. SGLang also matches only when it backs up |
| Every such offload gives nodes the era that its executor knows, as copies do | Nodes begin a shared era when they start. Two executors of one replica may differ in that for a moment, and a node fails an offload whose ranks differ |
| The offload gives its request's age, and the executor compares that with when it heard of the erasure | Chosen. No format or message changes, so it holds on nodes of 0.12 too |

The executor checks before it sends and again when it votes, since a node announces an erasure to its replicas. Valkey announces nothing, so there the offload also gives the era that the executor knows, and the server refuses an old one.

**Cost.** An executor that hears of an erasure late also fails the offloads of requests that came in between. That is up to 2 s on Valkey. In vLLM, two requests of a tenant no longer share one offload.

## An answer's word is made when the answer is

[K1179](bugs/K1179-outlasting-goes-untold.md). This replaces [the check at a request's arrival](engine-expiry.md).

| Option | Verdict |
|---|---|
| Check again when the request starts | It misses a twin in the same step, and the blocks of the answer itself |
| Pass each offload's `outlasts` to its requests | An answer of one token leaves before its offload has a verdict |
| Send the last token at once, and the end of the answer later | vLLM leaves a stop token out of the text only if the same output ends the answer |
| Hold the last output until the prompt's offloads have ended, and then ask the store | Chosen. The first output is held too, since the API server ends an answer at a stop string or an abort |

The wait for the offloads has a deadline. If it passes while this server is still storing the same blocks for a request that ends later, the answer says that the store has not told. Without such a rival it gives the store's word, or every answer of a busy server would have an error.

I first took outputs out of vLLM's batch as they were. vLLM 0.36 keeps a batch's log-probabilities in one table by position, so other requests would have got wrong ones. `outputs.py` moves the rows too.

SGLang's ranks step together, and I did not hold its outputs. Its word is now made with the output, from what the server's last calls found.

**Cost.** Only requests with an expiry pay: two more matches, and a step or two at the first and the last token. They no longer wait for a match after a local hit. While the store is out of reach, every answer under a server's own `expire_s` now has an error.
