"""Which nodes an operation needs, from its keys alone. All else in the checks is blind to
placement, so a new way to place blocks changes only this file."""

from array import array

from kvpact import Kind
from kvpact.backends._blocks import block_ids
from kvpact.chains import homes, is_placed, owner
from kvpact.executor.layout import Layout
from kvpact.identity import generation_id
from kvpact.sizes import MAX_KEY_BYTES
from simulation.rank import NAMESPACE


def nodes_of(operation):
    """The names of the nodes. Some rank has reported the operation."""
    world, done = operation.replica.world, operation.first.completion
    nodes = sorted(world.nodes, key=lambda node: node.address)
    if operation.kind is Kind.MATCH:
        # A run may begin at any block of the chain up to the first miss.
        before = len(operation.chain) - len(operation.keys)
        heads = (operation.chain or operation.keys)[: max(before, 0) + done.leading_hits + 1]
        places = [place for head in heads for place in homes(head, nodes)]
    elif is_placed(operation.keys[0]):
        places = [int.from_bytes(k[MAX_KEY_BYTES - 4 : MAX_KEY_BYTES], "little") for k in done.keys]
    else:
        places = _plain_places(operation.keys, done.generation, world.setup, nodes)
    return {owner(nodes, place).name for place in places}


def _plain_places(keys, generation, setup, nodes):
    shards = [setup.shard_of(rank) for rank in range(setup.ranks)]
    layout = Layout(0, shards, [setup.slice_sizes[shard] for shard in shards])
    store = ",".join(node.address for node in nodes)
    scope = layout.scope(NAMESPACE.fields(), generation_id(generation), store)
    return array("Q", block_ids(scope, bytes(map(len, keys)), b"".join(keys), b""))[::2]
