# K1269: After a power cut, an offload confirms blocks whose bytes are gone

State: Fixed

**Found by** an independent test. Offloads of 8 chats ended as `hit` and retained, and each reload right after them missed as `checksum`.

**Cause, fix and test** are those of [K1268](K1268-stale-ledger-shields-erased-bytes.md): an offload found blocks that only an old ledger listed. All 8 are now stored anew, and hit.
