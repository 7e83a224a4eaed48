"""Why a server cannot be used."""

import re

REFUSED = "REFUSED "
FULL = (
    "it is too full to load a function; allow CONFIG SET, raise its maxmemory, or retire "
    "a generation"
)


class ServerError(ConnectionError):
    """Safe to show. `final` means that only a change of setup can help, and `vacant` that the
    server is not at its address."""

    def __init__(self, cause: str, final: bool = False, vacant: bool = False) -> None:
        super().__init__(cause)
        self.final, self.vacant = final, vacant


def error_from_reply(text: str) -> ServerError:
    text = re.sub(r" script: kvpact_.*", "", text)
    _, refused, reason = text.partition(REFUSED)
    if refused:
        return ServerError(f"unsafe for kvpact: {reason}", final=True)
    return ServerError(f"Valkey answered: {text[:200]}", final="ACL failure" in text)
