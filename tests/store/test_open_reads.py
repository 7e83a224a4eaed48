"""K752: a read that is open when a node confirms a ban gets no further hit from it."""

from msgspec import structs
from raw import GENERATION, RawClient, block_id, get_request, retire

from kvpact.protocol import codes
from kvpact.protocol.messages import Answer, Ping, Release

COUNT, BLOCK_BYTES, PING_ID = 48, 1 << 20, 7


def test_each_turn_of_a_reload_obeys_the_log_anew(cluster):
    node, blocks = cluster.node(), [block_id(n) for n in range(COUNT)]
    with RawClient(node.address) as client:
        for block in blocks:
            client.store(block, bytes(BLOCK_BYTES))
        client.send(structs.replace(get_request(2, b"".join(blocks), BLOCK_BYTES), most_slices=1))
        before = [client.receive(Answer)]
        retire(node.address, GENERATION)
        client.send(Ping(PING_ID))
        while (answer := client.receive(Answer)).id != PING_ID:
            before.append(answer)
        for answer in before:
            client.send(Release(answer.receipt))
        after = {client.receive(Answer).codes for _ in range(COUNT - len(before))}
    assert before[0].codes == codes.whole(codes.HIT) and after == {codes.whole(codes.ABSENT)}
