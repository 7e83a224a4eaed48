# Naming the settings that keep two servers apart

An engine's settings count towards its identity as one digest. `kvpact status --identities` could say only that
two digests differ, and the operator had to fetch a file from each server and run `diff`.

vLLM has up to 860 settings that count, which are 51 KB of text and 8 to 9 KB compressed.

| Option | Outcome |
|---|---|
| Put them in the identity's description | Not built. It has 1,024 characters, and a listing carries one for each of thousands of identities |
| A digest for each section, in the description | Not built. It would name `model_config`, and not the setting |
| Store the list as a block | Not built. It needs a slot of the engine's pool, and is evicted |
| Have `status` ask the servers | Not built. Nodes do not know where servers serve metrics, and most serve none |
| **Rank 0 sends them when it names its identity on a link** | Kept. A node that restarts learns them again with the next request |

A node gives them out only for the 16 identities that are compared. With 8,000 identities of 861 settings on two
nodes, the command took 0.63 to 0.72 s on a busy machine. A node remembers 1,024 identities, so their settings take
32 MiB at most, beside those of open links.

Any text may be a secret, so text leaves the server as a digest of 32 bits. Whoever can read the store could test
a guess against it, as they could against the digest of all settings. Numbers and switches are shown.

A model may have thousands of labels in its configuration, so a list that is too long is folded. The first rule
folded the groups with the most direct members. With names such as `labels.7.name`, each group has one member, so
it folded `cache.*` first. Now it folds the subtree with the most bytes.

`PYTHONHASHSEED` changes vLLM's block hashes, and SGLang's device was only in the weights' fingerprint. Either
split the cache under one identity, so both are now settings. Other weights under one generation's name still
show as one identity.
