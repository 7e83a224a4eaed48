"""Which nodes an operation needs, from its keys alone. All else in the checks is blind to
placement, so a new way to place blocks changes only this file."""

from itertools import islice

from kvpact import Kind
from kvpact.backends._blocks import block_ids
from kvpact.executor.operations.layout import ShardLayout
from kvpact.executor.transfer.listed_racks import in_racks
from kvpact.keys.chains import WIDTH, Groups, owner
from kvpact.keys.forms import hash_of, inexact, is_placed
from kvpact.keys.identity import generation_id, tenant_id, tenant_scope
from kvpact.keys.keyring import parse_keyring
from kvpact.keys.seconds import listed, one_a_rack
from kvpact.sizes import MAX_KEY_BYTES
from simulation.rank import ENCRYPTION_KEY, NAMESPACE


def nodes_of(operation):
    """The names of the nodes. Some rank has reported the operation."""
    if operation.terms.get("copies") == 2:  # any may stand in for a second that is away
        return {node.name for node in _nodes(operation)}
    if operation.kind is not Kind.MATCH:
        return {node_of(key, operation) for key in operation.keys}
    # A run may begin at any block of the chain up to the first miss.
    chain, nodes = operation.chain or operation.keys, _nodes(operation)
    heads = chain[: len(chain) - len(operation.keys) + operation.first.completion.leading_hits + 1]
    heads = [tenant_id(operation.tenant) + head for head in heads]
    plain = Groups(len(nodes), min(WIDTH, len(nodes)))
    both = {plain, in_racks(plain, [node.rack for node in nodes])}
    places = (p for g in both for head in heads for home in g.homes(head) for p in g.lanes(home))
    return {owner(nodes, place).name for place in places}


def node_of(key, operation):
    """The name of the node that one of an operation's keys belongs on."""
    return owner(_nodes(operation), _place_of(key, operation)).name


def both_nodes_of(key, operation):
    """The names of that node and of its second."""
    names = {node.address: node.name for node in _nodes(operation)}
    racks = {node.address: node.rack for node in _nodes(operation)}
    succession = listed(list(names), _place_of(key, operation))
    return {names[address] for address in islice(one_a_rack(succession, racks), 2)}


def _place_of(key, operation):
    nodes, setup = _nodes(operation), operation.replica.world.setup
    if is_placed(key):
        place = key[MAX_KEY_BYTES - 4 : MAX_KEY_BYTES]
    else:
        key = hash_of(key)
        shards = [setup.shard_of(rank) for rank in range(setup.ranks)]
        layout = ShardLayout([0], shards, [setup.stored_sizes[shard] for shard in shards])
        generation = generation_id(operation.first.completion.generation)
        scope = layout.shape.scope(
            _namespace(setup), generation, ",".join(n.address for n in nodes)
        )
        scope = tenant_scope(scope, tenant_id(operation.tenant))
        place = block_ids(scope, bytes([len(key)]), key, b"")[:8]
    return int.from_bytes(place, "little")


def moved_to(node, keys, operation):
    """The placed keys that this match would have given, had it chosen that node for all."""
    place = _nodes(operation).index(node).to_bytes(4, "little")
    return [key[: MAX_KEY_BYTES - 4] + place + key[MAX_KEY_BYTES:] for key in map(inexact, keys)]


def _namespace(setup):
    fields = NAMESPACE.fields()
    return parse_keyring(ENCRYPTION_KEY).mark(fields) if setup.encrypted else fields


def _nodes(operation):
    return sorted(operation.replica.world.nodes, key=lambda node: node.address)
