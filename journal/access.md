# Who may connect, and how a name becomes a link

## A proof that could be passed on

Version 1 proved the secret over two nonces and a greeting. A mock that listened at a dead rank's
address, with no secret, changed the hello's purpose to "store node", passed the challenge and the
proof back and forth, and then retired the live generation. Stale addresses make that a real case:
a pod's address goes to the next tenant while the ranks still dial it.

Putting the purpose under the proof stops that script and little else, since a dead node's address
serves as well as a dead rank's. The listener has to know that the caller meant *it*.

| Option | Why not, or what it costs |
|---|---|
| The name dialled must equal the listener's own | A node on `0.0.0.0` has no name, and ranks know each other by several. Most deployments would have to change |
| Both ends of the socket under the proof | Breaks every caller behind a masquerading bridge, which is most containers, and adds nothing: the caller's end is not what a relay lies about |
| A session key, and a MAC on every message | Needs no addresses, and a relay could no longer inject. But it could still read every block that passes, and every frame would pay for a keyed hash |
| TLS | Ends `sendfile` from the pool, unless the kernel does it. A relay that passes ciphertext is harmless, so this is the way if links ever need encrypting |
| **The numeric address that the caller's socket reached must be the one that the listener's socket accepted on, or one that the operator declared** | Names, aliases, wildcards and source NAT need no setting. A destination NAT or a proxy needs one |

None of the others was built, so none was measured. The choice adds one `getsockname`, one
`getpeername` and two strings to a handshake.

A port mapping is, on the wire, exactly the attack, so no default can admit the one and refuse the
other. `--advertise` and a rank's entry in `ranks=` already say "this leads to me", and count.
`KVPACT_ALIASES` covers the rest, and the refusal prints the value to give it. With no secret
nothing is checked, because a relay gains nothing that it could not get by dialling. That is also
why the fault tests' relays needed no change.

Trusting a declared *name* outright would have been wrong once callers tried every address of a
name: a rank declared as `localhost:7500` listens on 127.0.0.1, and any local user can take
`[::1]:7500`. So a declared name does not vouch for the listener's own port on another address of
the same machine.

What stays open: whoever holds a declared address, or sits on the path, can read and take over a
link, as links are not encrypted. Two networks that use the same private address cannot be told
apart either, if one relay has a foot in both.

## Changing the secret

The usual scheme has one secret to send and a list to accept. It takes three rolling restarts, of
replicas too: accept the new, send the new, drop the old. Here a caller sends a proof for each of
its secrets (two at most), and the listener answers with the first that it shares. Two sides then
need only one in common, in any order, so nodes restart twice and a replica once. A file that is
read again would spare the restarts. We left it out: a planned restart keeps a node's blocks, and
open links would have had to be proved again.

## Names

Look-ups ran on a pool of four threads, inside the half second that a dial was given, and only the
first address was tried. So a name server that took 0.7 s made a healthy node unreachable for ever:
each attempt was abandoned, and the next began a new look-up. Four hung names starved all others.

| Change | Reason |
|---|---|
| Numeric addresses use no thread | Most links then cannot be touched by the resolver at all |
| One thread for each name that is being looked up, shared by all who want it | `getaddrinfo` cannot be cancelled, so any fixed pool can be filled. The number of names bounds the threads |
| An attempt's clock starts when the look-up ends | Longer timeouts would have slowed the detection of dead nodes instead |
| An answer that took over 0.1 s is kept for 5 s | The second link to a node, or a retry, would pay again. Quick answers are not kept, so a moved name is followed at once |
| Addresses race, 0.1 s apart, and only to the end of TCP's handshake | A silent first address costs a plain socket minutes. Racing the proofs too would open two links to one rank, and each would replace the other |

A resolver library (c-ares) would need no threads, but ignores `nsswitch.conf`, so a name could
work for every program on a machine except ours. Serving a stale answer while a fresh one is on its
way would hide slow look-ups altogether, but could send writes to a node that the name has left.

With a mock name server that answers in 0.3 s, in 0.7 s, and after a silent first server (5 s),
a rank now becomes ready in all three cases.
