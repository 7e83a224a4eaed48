"""What all of a real process's links share."""

from kvpact.net.address import other_secrets
from kvpact.net.loop import Loop
from kvpact.net.names import Names
from kvpact.net.pump import Pump


class Endpoint:
    def __init__(self, loop: Loop, pump: Pump, secret: bytes) -> None:
        self.loop = loop
        self.pump = pump
        self.secrets = [secret, *other_secrets()]  # two sides need only one in common
        self.names = Names(loop)
