# One function says when a write ends

## The problem

A write can be staged, orphaned, published, superseded, in a parcel or on a drive. Whether it had ended was tested in eight places, each with its own choice among the own expiry, an earlier one of 0.11,
the horizon, an erasure and a withdrawal. The wipes knew only of the own expiry and erasures, and nothing applied even those to an orphan
([K1181](bugs/K1181-dead-writers-expired-bytes-stay.md), [K1182](bugs/K1182-shortened-blocks-are-never-wiped.md), [K1250](bugs/K1250-erasure-rereads-expired-room.md)).

## The choice

[`Lifetimes.end_s`](../src/kvpact/node/index/lifetimes.py) gives the time at which a write ends, which is minus infinity if it is revoked. A yes or no would not do: the wipes must know when the next is due, and leave half an hour's grace.
A drive's index and its wipes cannot be made without it. [A test](../tests/store/test_lifetimes.py) tries each holder with each end, and fails if another file of the node asks the log about a write.

One caller asks for less, on purpose. An open offload fails if its writes are revoked, but not for outlasting its own expiry, which would fail slow offloads with short lives.

Dropping each orphan at its very end was not built. It would need a queue by time, and no search serves such a write anyway. The wipe of memory drops them as it begins.
