# What a match's keys name

A match gave keys for the copy that was best to read at that moment, which for a viral prompt is a spare. That broke two things.

- **K488.** The prompt expired or was lost, and the request offloaded it under the keys that it had. The verdict was `stored`, but the blocks lay at the spare, where only executors look
  that already know the prompt. The independent check's `lost_prefix` found it.
- **K490.** Only one copy is retained. A key that named another missed once that was evicted, though the same write was still in the store.

| Option | Why not |
|---|---|
| Refuse an offload under a spare's key | Work would fail with no fault, and K490 stays |
| Executors send such an offload to the home | All ranks would have to remember the same, and keys go to other replicas |
| The key carries both places | Its header is full, and 0.9 refuses a new form |
| Copies are retained too | A viral prompt would take room for retention on every node, and K488 stays |
| **The key names a home, and executors remember the copy** | Chosen |

The remembered copy is a *shortcut*. A read tries it first, and asks the key's place for what it does not get there. It takes only the key's own write, so ranks need not agree on shortcuts,
and one that is forgotten costs only balance. Offloads and renewals take none. Of two homes, the key names the one that is retained.

## What followed from it

- A walk that reads a spare does not ask the homes. So it names them as its executor's last walk to them found them.
- A prompt that is stored anew has other stamps, and its old spares would hold writes that no home has. So the stamps now help to choose the spares' places, on the same nodes.
- All chats of a prompt now get the same keys. With one shortcut for each prompt, a burst of reloads would all go to one spare, so each takes the choice of another match.

## What it costs

- An offload that includes a viral prompt's hits now makes its claim at one of the two homes, and not at a spare. That is one small message, and no slices.
- A replica that reloads another's keys, with no match of its own, reads a home.
- Retention belongs to a place. A key from before it, or from an executor that has not asked the homes since, may name the other home.

## K491

That miss was labelled `revoked`. A node said so of every missing block that a drive's index had and that had not expired, which includes those of a drive that cannot be read, and other writes
than the wanted one. It now asks its log. The run that showed the label was not repeated, so this is the one cause that reading found.

## K16 stays

There nothing that is left names the head of a chat's run. No copy is involved, so [its reasons](bugs/K16-lost-fork-point.md) hold as before.
