"""Why a server cannot be used."""

import re

FULL = (
    "it is too full to load a function; allow CONFIG SET, raise its maxmemory, or retire "
    "a generation"
)


class ServerError(ConnectionError):
    """Safe to show. `final` means that only a change of setup can help."""

    def __init__(self, cause: str, final: bool = False) -> None:
        super().__init__(cause)
        self.final = final


def error_from_reply(text: str) -> ServerError:
    text = re.sub(r" script: kvpact_.*", "", text)
    return ServerError(f"Valkey answered: {text[:200]}", final="ACL failure" in text)
