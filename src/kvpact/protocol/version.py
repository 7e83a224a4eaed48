"""Both ends of a link must speak the same version."""

PROTOCOL_VERSION = 10
