"""What the backend reads from SGLang's configuration, and what it refuses."""

import functools
import json
from typing import Annotated, Any, Literal

import msgspec
import sglang
from sglang.srt.environ import envs
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageConfig
from sglang.srt.runtime_context import get_context, get_parallel, process_model_config
from sglang.srt.utils.network import NetworkAddress, get_local_ip_auto

from kvpact.adapters.deadlines import DEFAULT_MARGIN_S, Margin
from kvpact.adapters.plugins import has_entered_sglang
from kvpact.adapters.startup import Port
from kvpact.adapters.terms import ServerTerms

# Weight updates are seen by wrapping SGLang's own methods. Another release may add one.
SUPPORTED_RELEASE = "1.0"
FLAG = "--hicache-storage-backend-extra-config"
SGLANG_KEYS = frozenset(
    ("allocator", "backend_name", "class_name", "file_storage_path", "interface_v1", "module_path")
)


class StorageOptions(ServerTerms, frozen=True):
    store: str
    host: str | None = None
    # Lets a router hash prompts as this server does. Off, since only you know where routers can
    # read a file. Set it if they ask what is stored. See journal/routers.md.
    recipe_file: str | None = None
    peer_timeout_s: Annotated[float, msgspec.Meta(gt=0)] = 1.0
    deadline_margin_s: Margin = DEFAULT_MARGIN_S
    metrics_host: str = "127.0.0.1"
    # Shows hits, refusals and sick nodes. Off, since any fixed port may be taken. Set it in
    # production. See journal/defaults.md.
    metrics_port: Port | None = None
    # Servers that differ in these settings share blocks. Empty, since a wrong entry gives wrong
    # answers. Add one that cannot change a block's bytes. See journal/engine-identity.md.
    harmless: tuple[str, ...] = ()
    # Servers of different sizes share pages. Off, since they round differently, and it needs the
    # page_head layout. Set it if your pools differ in size. See journal/shards.md.
    share_across: tuple[Literal["tp_size"], ...] = ()


def parse_options(extra_config: dict[str, Any]) -> StorageOptions:
    if not extra_config.get("interface_v1"):
        raise ValueError(f'kvpact moves pages in place: put "interface_v1": 1 in {FLAG}')
    if "secret" in extra_config:
        raise ValueError(f"SGLang logs and serves {FLAG}: give the secret in KVPACT_SECRET")
    ours = {key: value for key, value in extra_config.items() if key not in SGLANG_KEYS}
    try:
        return msgspec.convert(ours, StorageOptions)
    except msgspec.ValidationError as cause:
        raise ValueError(
            f'{FLAG}: {cause}. kvpact takes "store": "HOST:PORT,..." and, optionally, '
            + ", ".join(StorageOptions.__struct_fields__[1:])
        ) from None


def check_engine(storage: HiCacheStorageConfig) -> None:
    if not sglang.__version__.startswith(f"{SUPPORTED_RELEASE}."):
        raise ValueError(
            f"kvpact could miss a weight update in SGLang {sglang.__version__}: "
            f"install 'sglang=={SUPPORTED_RELEASE}.*'"
        )
    unsupported = {
        "pipeline parallelism: use --pp-size 1": storage.pp_size > 1,
        "context parallelism: use --attn-cp-size 1": storage.attn_cp_size > 1,
        "pages split among ranks: drop --enable-kv-cache-sharding": argument(
            "enable_kv_cache_sharding"
        ),
        'a key for each head: drop "tp_lcm_size", and see "share_across"': storage.tp_lcm_size,
        "a decode server, whose pages come from another server's weights: "
        "attach it to the prefill servers": is_decode_server(),
        "streaming sessions, whose second turn ends a server that has a storage backend: "
        "drop --enable-streaming-session": argument("enable_streaming_session"),
        "the Rust server, where it cannot read a request's tenant: "
        "unset SGLANG_RUST_SERVER": envs.SGLANG_RUST_SERVER.get(),
        "running without its plugin, which reads each request's tenant: install kvpact with pip, "
        "and name it in SGLANG_PLUGINS if that is set": not has_entered_sglang(),
    }
    for what, applies in unsupported.items():
        if applies:
            raise ValueError(f"kvpact does not support {what}")


def is_decode_server() -> bool:
    """A role switch can make it one at any time."""
    return bool(argument("disaggregation_mode") == "decode")


def worker_number() -> int:
    """This rank's place among all of the server's, data-parallel replicas included."""
    parallel = get_parallel()
    replica = (parallel.dp_rank or 0) // parallel.attn_dp_size
    return int(replica * parallel.tp_size + parallel.tp_group.rank_in_group)


def weights_at_launch() -> str:
    """The name of the weights that the server started with."""
    if __package__ not in (argument("hicache_storage_backend_extra_config") or ""):
        raise ValueError(
            "kvpact must see every weight update, so it cannot first be attached to a running "
            f"server: launch with it in {FLAG}, as inline JSON"
        )
    return str(argument("weight_version") or "")


@functools.cache
def options_at_launch() -> dict[str, Any]:
    """They are read once, since a detach unsets the argument."""
    return dict(json.loads(argument("hicache_storage_backend_extra_config")))


def declared_harmless() -> tuple[str, ...]:
    """The operator's own list."""
    return tuple(options_at_launch().get("harmless", ()))


def shard(storage: HiCacheStorageConfig, host: Any) -> int:
    """Ranks with the same number hold equal slices. Their checksums must prove it at each write."""
    parallel = get_parallel()
    rank: int = parallel.attn_tp_group.rank_in_group
    if storage.dcp_size > 1:
        return rank
    if storage.is_rank_replicated:  # latent attention
        return 0
    if getattr(host, "head_num", None) != 1:
        return rank
    # With fewer key-value heads than ranks, neighbouring ranks hold the same head.
    heads: int = process_model_config().get_total_num_kv_heads()
    copies, rest = divmod(int(parallel.attn_tp_group.world_size), heads)
    return rank if rest else rank // copies


def listen_address(options: StorageOptions) -> str:
    host = options.host or ("127.0.0.1" if get_parallel().nnodes == 1 else get_local_ip_auto())
    address: str = NetworkAddress(host, 0).to_host_port_str()
    return address


def argument(name: str) -> Any:
    return get_context().config_leaf(name)
