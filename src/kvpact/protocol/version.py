"""What lets neighbouring releases work together.

Both ends of a link must have the same PROTOCOL_VERSION, which changes only if they cannot. All else
is a matter of *levels*. A release that adds to the protocol or to the stored formats takes the next
one. Each side's greeting, which is signed, says the highest that it speaks.

A node also has a level *in force*, and stores nothing that a release of that level could not read.
In an upgraded store that rises only with `kvpact upgrade`, so until then every node can go back.
"""

PROTOCOL_VERSION = 10

RELEASE = "0.13.0"
OLDEST_LEVEL = 10  # of release 0.9, whose greetings name none
TERMS_LEVEL = 11  # of 0.10: a write may have terms, such as a tenant or an expiry
NAMES_LEVEL = 12  # of 0.11: a node finds a block's writes by its name, at any place
ENDS_LEVEL = 13  # of 0.12: a write's expiry never changes
LEVEL = 14
LEAST_PEER_LEVEL = ENDS_LEVEL  # of any replica or node that this release works with

_RELEASES = {TERMS_LEVEL: "0.10", NAMES_LEVEL: "0.11"}


def too_old(role: str, level: int) -> str:
    """Why a peer below LEAST_PEER_LEVEL is refused."""
    return (
        f"the {role} runs kvpact {_RELEASES.get(level, '0.9')}, and {RELEASE} works only beside "
        f"0.12 and later; upgrade the {role}"
    )
