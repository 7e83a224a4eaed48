"""This machine's clocks, as a caller tells them to a store node."""

from kvpact.identity import digest
from kvpact.linux import own_network
from kvpact.wire.links import Network
from kvpact.wire.store_messages import Clocks


def read_clocks(network: Network) -> Clocks:
    boot_id = own_network().split()[0]
    return Clocks(network.date(), network.clock(), digest(boot_id))
