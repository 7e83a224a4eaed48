"""kvpact with Valkey as its store. Needs `scripts/install-valkey`."""

from contextlib import AbstractContextManager
from pathlib import Path

from kvpact.harness.cluster import Context, LocalStore, local_store

from ..config import Config
from .kvpact import Kvpact

PROGRAM = Path(__file__).resolve().parents[3] / "vendor/valkey/bin/valkey-server"


class KvpactOnValkey(Kvpact):
    def start_store(self, config: Config) -> AbstractContextManager[LocalStore]:
        pages = "thp:always" if config.huge_pages else "thp:default"
        return local_store(
            config.stores,
            config.capacity // config.stores,
            ["--io-threads", config.threads or 1, "--disable-thp", "no"],
            valkey=str(PROGRAM),
            context=Context(environment={"MALLOC_CONF": pages, "JE_MALLOC_CONF": pages}),
        )
