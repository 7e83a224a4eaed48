"""Replicas of rank processes, each with SGLang's real cache tree, host pool and controller.

The ranks are built as SGLang's scheduler builds them, over gloo. The test plays the scheduler.
Left out for lack of a GPU: pinning the pool, copies to and from the device, and the model,
which is one small matrix.
"""

import contextlib
import hashlib
import itertools
import json
import multiprocessing
import os
import tempfile
import traceback
from array import array
from types import SimpleNamespace
from unittest.mock import MagicMock, patch

import torch
from engines import sglang_stand_ins  # noqa: F401 (before SGLang)
from engines.exact_reloads import only_exact_reloads
from sglang.srt.distributed import parallel_state
from sglang.srt.layers.dp_attention import initialize_dp_attention_flags
from sglang.srt.lora.lora_registry import LoRARef
from sglang.srt.managers import io_struct, mm_schedule, tokenizer_manager  # noqa: F401 (once, for all ranks)
from sglang.srt.managers.req import Req
from sglang.srt.managers.scheduler_components.flush_wrapper import SchedulerFlushWrapper
from sglang.srt.managers.scheduler_components.weight_updater import SchedulerWeightUpdaterManager
from sglang.srt.mem_cache.allocator import PagedTokenToKVPoolAllocator
from sglang.srt.mem_cache.base_prefix_cache import (
    CacheRequestHandle,
    InsertParams,
    MatchPrefixParams,
)
from sglang.srt.mem_cache.cache_init_params import CacheInitParams
from sglang.srt.mem_cache.kv.plan import TREE_TOKEN, TreeSlot
from sglang.srt.mem_cache.memory_pool import MHATokenToKVPool, MLATokenToKVPool, ReqToTokenPool
from sglang.srt.mem_cache.pool_host import common
from sglang.srt.mem_cache.radix_cache import RadixKey
from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache
from sglang.srt.mem_cache.utils import get_storage_hash_str
from sglang.srt.plugins import load_plugins
from sglang.srt.runtime_context import SpawnRanks, get_context, get_parallel, publish
from sglang.srt.sampling.sampling_params import SamplingParams
from sglang.srt.server_args import ServerArgs
from transformers import PretrainedConfig

from kvpact.adapters.code import digest_code
from kvpact.adapters.terms import EngineTerms
from kvpact.harness.cluster import local_store
from kvpact.lifetime import exit_with_parent

common._cuda_host_register = lambda *args, **kwargs: None
os.environ.update(GLOO_SOCKET_IFNAME="lo", SGLANG_USE_MESSAGE_QUEUE_BROADCASTER="0")
parallel_state.set_custom_all_reduce(False)

PAGE_TOKENS = 16
REPLY_TIMEOUT_S = 100
LORA = LoRARef(LoRARef.deterministic_id("tuned", "/tuned"), "tuned", "/tuned")
BACKEND = {
    "backend_name": "kvpact",
    "module_path": "kvpact.adapters.sglang",
    "class_name": "KvpactStorage",
    "interface_v1": 1,
    "allocator": "shm",
    "deadline_margin_s": 30,  # so that a busy machine cuts no read short
}


@contextlib.contextmanager
def store_node(capacity="256MiB"):
    with local_store(1, capacity) as store:
        yield store.nodes[0]


class RankError(Exception):
    """Carries a rank's traceback."""


class Replica:
    """`replica.method(...)` runs `Rank.method` on every rank and returns their results."""

    def __init__(self, store, *, ranks=8, rank_class=None, **settings):
        self._directory = tempfile.TemporaryDirectory()
        self._pipes, self._processes = [], []
        digest_code(torch.nn.Identity())  # which reads every library once, and not in each rank
        context = multiprocessing.get_context("fork")  # importing SGLang takes 10 s and 600 MB
        for _ in range(ranks):
            ours, theirs = context.Pipe()
            process = context.Process(target=_serve, args=(theirs, rank_class or Rank), daemon=True)
            process.start()
            theirs.close()
            self._pipes.append(ours)
            self._processes.append(process)
        try:
            for rank, pipe in enumerate(self._pipes):
                pipe.send(("launch", (rank, ranks, self._directory.name, store), settings))
            self.results()
        except BaseException:
            self.close()
            raise

    def start(self, method, *args, **kwargs):
        for pipe in self._pipes:
            pipe.send((method, args, kwargs))

    def results(self):
        replies = []
        for pipe in self._pipes:
            if not pipe.poll(REPLY_TIMEOUT_S):
                raise TimeoutError(f"rank {len(replies)} did not reply")
            replies.append(pipe.recv())
        for reply in replies:
            if isinstance(reply, RankError):
                raise reply
        return replies

    def __getattr__(self, method):
        def call(*args, **kwargs):
            self.start(method, *args, **kwargs)
            return self.results()

        return call

    def close(self):
        for process in self._processes:
            process.kill()
            process.join()
        self._directory.cleanup()

    def __enter__(self):
        return self

    def __exit__(self, *error):
        self.close()


def _serve(pipe, rank_class):
    exit_with_parent()
    torch.set_num_threads(1)
    only_exact_reloads().start()
    rank = rank_class()
    while True:
        method, args, kwargs = pipe.recv()
        try:
            pipe.send(getattr(rank, method)(*args, **kwargs))
        except Exception:  # noqa: BLE001 (raised again in the test's process)
            pipe.send(RankError(traceback.format_exc()))


class Rank:
    """A prompt is a number and a length in pages. A page's bytes tell its writer, head and key."""

    def launch(
        self,
        rank,
        ranks,
        directory,
        store,
        *,
        extra=(),
        model=(),
        weights="first",
        rope_theta=1e4,
        lora=None,
        kv_heads=8,
        environment=(),
        apart=False,
        **arguments,
    ):
        self.rank, self._requests = rank, itertools.count()
        os.environ.update(environment)
        load_plugins()
        arguments |= {} if lora is None else {"lora_paths": [LORA]}
        machine = {"host": f"127.0.0.{rank + 1}"} if apart else {}
        self.extra_config = json.dumps(BACKEND | {"store": store} | machine | dict(extra))
        defaults = {
            "model_path": "dummy",
            "served_model_name": "tiny",
            "weight_version": "ckpt-1",
            "device": "cpu",
            "tp_size": ranks,
            "page_size": PAGE_TOKENS,
            "enable_hierarchical_cache": True,
            "hicache_ratio": 2.0,
            "hicache_write_policy": "write_back",  # so that only the test starts a backup
            "hicache_storage_backend": "dynamic",
            "hicache_storage_backend_extra_config": self.extra_config,
        }
        server_args = ServerArgs(**defaults | arguments)
        server_args._model_config = MagicMock(
            get_total_num_kv_heads=lambda: kv_heads, num_attention_heads=8, quantization=None
        )
        publish(server_args, role="scheduler", ranks=SpawnRanks(world_rank=rank))
        parallel_state.init_distributed_environment(
            ranks, rank, f"file://{directory}/gloo", rank, "gloo"
        )
        parallel_state.initialize_model_parallel()
        initialize_dp_attention_flags(server_args)
        size, own = get_parallel().attn_tp_size, get_parallel().attn_tp_rank
        self.head = 0 if dict(model).get("mla") else own * min(kv_heads, size) // size
        params = self.make_cache_params(model)
        self.device_pages = params.token_to_kv_pool_allocator
        self.tree = UnifiedRadixCache(params)
        self.tree.init_hicache(server_args, params)
        self.controller = self.tree.cache_controller
        self.host = self.controller.storage_host_pool
        self.updater = self._weight_updater(weights, rope_theta, lora)

    def make_cache_params(self, model):
        return _cache_params(**dict(model))

    def backup(self, prompts, pages, writer, *, skip=None, held=0):
        """Queue a backup of each prompt, then count the pages acknowledged for each.

        `skip` is a rank and a prompt that this rank leaves out. The first `held` pages are not
        written, as if an earlier backup had covered them.
        """
        queued = {}
        self.finish_request(f"request {next(self._requests)}")  # which computed the pages
        for prompt in prompts:
            keys = self.keys(prompt, pages)
            indices = self.host.alloc((pages - held) * PAGE_TOKENS)
            for key, start in zip(keys[held:], indices[::PAGE_TOKENS].tolist(), strict=True):
                self.host.set_from_flat_data_page(start, self._page(writer, key))
            tokens = _tokens(prompt, pages)[held * PAGE_TOKENS :]
            prefix = keys[:held] if self.tree.hicache_storage_pass_prefix_keys else None
            queued[prompt] = (indices, tokens, keys[held:], prefix)
        if skip and skip[0] == self.rank:
            self.host.free(queued.pop(skip[1])[0])
        torch.distributed.barrier()
        for operation in queued.values():
            self.controller.write_storage(*operation)
        acknowledged = dict.fromkeys(prompts, 0)
        for prompt in queued:
            done = self.controller.ack_backup_queue.get(timeout=REPLY_TIMEOUT_S)
            acknowledged[prompt] = done.completed_tokens // PAGE_TOKENS
            self.host.free(done.host_indices)
        return list(acknowledged.values())

    def prefetch(self, prompt, pages, writers, *, skip_query=None, skip_read=None, held=0):
        """Name the writer of each page that comes back, or None where the bytes are nobody's.

        The `skip_` ranks see the request cancelled just before that step, as on a timeout. The
        first `held` pages are in SGLang's own tree, and are not asked for.
        """
        operation = self._query(prompt, pages, held, skip=skip_query == self.rank)
        if not operation.storage_hit_count:
            return []
        operation.host_indices = self.host.alloc(operation.storage_hit_count)
        starts = operation.host_indices[::PAGE_TOKENS].tolist()
        for start in starts:
            self.host.set_from_flat_data_page(start, self._page("nobody", ""))
        if skip_read == self.rank:
            operation.mark_terminate()
        keys = self.keys(prompt, pages)[held:]
        found = [self._writer(starts[i], keys[i], writers) for i in range(self._read(operation))]
        self.host.free(operation.host_indices)
        return found

    def _query(self, prompt, pages, held, *, skip):
        handle = CacheRequestHandle(f"request {next(self._requests)}", 0)
        tokens, last_hash, prefix = _tokens(prompt, pages), None, []
        if held:  # as the scheduler asks
            node = self._hold(tokens[: held * PAGE_TOKENS])
            last_hash = self.tree.get_last_hash_value(node)
            prefix = self.tree.get_prefix_hash_values(node)
        if skip:
            self.controller._on_prefetch_dequeue = lambda operation: operation.mark_terminate()
        prefix = prefix if self.tree.hicache_storage_pass_prefix_keys else None
        self.controller.prefetch(handle, tokens[held * PAGE_TOKENS :], last_hash, prefix)
        operation = self.controller.prefetch_hit_queue.get(timeout=REPLY_TIMEOUT_S)
        vars(self.controller).pop("_on_prefetch_dequeue", None)
        return operation

    def _hold(self, tokens):
        """Put the tokens in SGLang's tree as two nodes, and return the second."""
        values = self.device_pages.alloc(len(tokens))
        for length in (PAGE_TOKENS, len(tokens)):
            key = RadixKey(array("q", tokens[:length]))
            self.tree.insert(InsertParams(key=key, value=values[:length]))
        return self.tree.match_prefix(MatchPrefixParams(key=key)).last_device_node

    def _read(self, operation):
        self.controller.prefetch_buffer.put(operation)
        tokens = 0
        while True:
            ack = self.controller.ack_prefetch_queue.get(timeout=REPLY_TIMEOUT_S)
            tokens = ack.completed_tokens or tokens
            if ack.completed_req:
                return tokens // PAGE_TOKENS

    def keys(self, prompt, pages):
        return get_storage_hash_str(_tokens(prompt, pages), None, page_size=PAGE_TOKENS)

    def _page(self, writer, key):
        size = self.host.size_per_token * PAGE_TOKENS
        data = hashlib.shake_128(f"{writer} {self.head} {key}".encode()).digest(size)
        return torch.frombuffer(bytearray(data), dtype=self.host.dtype)

    def _writer(self, start, key, writers):
        data = self.host.get_data_page(start).view(torch.uint8)
        matches = (w for w in writers if data.equal(self._page(w, key).view(torch.uint8)))
        return next(matches, None)

    def hold_other_bytes(self, rank):
        self.head += 100 * (rank == self.rank)

    def finish_request(self, rid):
        """As when the scheduler hands a request's pages to the tree."""
        req = MagicMock(cache_request_handle=CacheRequestHandle(rid, 0), bidir_prefix_len=-1)
        req.finished.return_value, req.kvpact_arrival = False, ""
        req.kvpact_terms = EngineTerms()
        with patch.object(self.tree, "disable", True):
            self.tree.checkpoint_into_tree(req, up_to=0)

    def count_again(self, prompt, pages, retry):
        """As when the scheduler asks once more for a request that is still waiting."""
        req = Req("waiting", "", array("q", _tokens(prompt, pages)), SamplingParams())
        req.storage_prefetch_retry_attempts = retry
        req.init_next_round_input()
        self.controller.prefetch(req.cache_request_handle, _tokens(prompt, pages), None, [])
        operation = self.controller.prefetch_hit_queue.get(timeout=REPLY_TIMEOUT_S)
        return operation.storage_hit_count // PAGE_TOKENS

    def reasons(self):
        return dict(self.controller.storage_backend.executor.stats().reasons)

    def verdicts(self):
        return dict(self.controller.storage_backend.executor.stats().verdicts)

    def addresses(self):
        return self.controller.storage_backend.executor.ranks

    def compute_a_page(self):
        self.device_pages.alloc(PAGE_TOKENS)

    def flush_cache(self, empty_cache=False):
        self.tree.reset()
        self.device_pages.clear()
        return True

    def request_flush(self):
        """As the scheduler handles /flush_cache."""
        wrapper = SchedulerFlushWrapper(
            flush_cache=self.flush_cache, is_fully_idle=lambda: True, send_output=None
        )
        return wrapper.handle(io_struct.FlushCacheReqInput()).success

    def name_weights(self, new_version):
        """What the scheduler does with a version, whichever request has brought it."""
        if new_version is not None:
            get_context().override("scheduler.weight_version", weight_version=new_version)

    def update(self, method, request, *, to=None, loads=True, **fields):
        """Hand SGLang's weight updater a request, as the scheduler's dispatcher does.

        The loader then gives the model the weights named `to`, and says `loads`.
        """

        def load(*args, **kwargs):
            if to is not None:
                self.overwrite(to)
            return loads, ""

        loader = self.runner.weight_updater
        loader.update_weights_from_disk = loader.update_weights_from_ipc = load
        loader.load_weights_from_distributed = load
        reply = getattr(self.updater, method)(getattr(io_struct, request)(**fields))
        return getattr(reply, "success", True)  # waking up reports nothing

    def overwrite(self, weights):
        """Weights are named by a string, or by a list with one for each rank."""
        name = weights if isinstance(weights, str) else weights[self.rank]
        data = hashlib.shake_128(f"{name} {self.rank}".encode()).digest(16)
        self.runner.model.weight.data.copy_(torch.tensor(list(data)).view(4, 4))

    def keep_an_image_embedding(self):
        mm_schedule.embedding_cache = {"image": "embedding"}

    def image_embeddings(self):
        return len(mm_schedule.embedding_cache)

    def _weight_updater(self, weights, rope_theta, lora):
        def check_weights(action, **_):
            if action == "reset_tensors":
                torch.nn.init.normal_(runner.model.weight)

        runner = self.runner = MagicMock(model=torch.nn.Linear(4, 4, bias=False), lora_manager=None)
        runner.model_config.hf_config = PretrainedConfig(rope_theta=rope_theta)
        if lora is not None:
            layer = SimpleNamespace(weights={"q_proj.lora_A": torch.full((2, 2), lora)})
            adapter = SimpleNamespace(scaling=2.0, embedding_layers={}, layers=[layer])
            runner.lora_manager = SimpleNamespace(loras={LORA.lora_id: adapter})
        runner.check_weights.side_effect = check_weights
        runner.weight_updater.load_rejection.return_value = None
        runner.weight_updater.end_weight_update.return_value = None
        self.overwrite(weights)
        worker = MagicMock(model_runner=runner, weight_update_runners=lambda: [("target", runner)])
        return SchedulerWeightUpdaterManager(
            tp_worker=worker,
            draft_worker=None,
            memory_saver_adapter=MagicMock(enabled=False),
            flush_cache=self.flush_cache,
            is_fully_idle=lambda **_: True,
            scheduler=MagicMock(
                tree_cache=self.tree, record_weight_version_change=self.name_weights
            ),
        )

    def clear_storage(self):
        return self.tree.clear_storage_backend()

    def detach(self):
        return self.tree.detach_storage_backend()

    def attach(self):
        return self.tree.attach_storage_backend("dynamic", self.extra_config, "tiny")

    def attach_another(self, folder):
        with patch.dict(os.environ, SGLANG_HICACHE_FILE_BACKEND_STORAGE_DIR=folder):
            return self.tree.attach_storage_backend("file", None, "tiny")

    def add_pool(self, name):
        self.controller.storage_backend.register_mem_host_pool_v2(object(), name)


def _tokens(prompt, pages):
    return [prompt, *range(pages * PAGE_TOKENS - 1)]


def _cache_params(*, mla=False, dtype="bfloat16", pages=512, layers=3, dim=8, v_dim=None, heads=1):
    tokens, dtype = pages * PAGE_TOKENS, getattr(torch, dtype)
    shape = (tokens, PAGE_TOKENS, dtype)
    if mla:
        kv = MLATokenToKVPool(*shape, 2 * dim, dim, layers, "cpu", False)
    else:
        kv = MHATokenToKVPool(*shape, heads, dim, layers, "cpu", False, v_head_dim=v_dim)
    allocator = PagedTokenToKVPoolAllocator(*shape, "cpu", kv, False)
    requests = ReqToTokenPool(4, tokens, "cpu", False)
    parallel = get_parallel()
    return CacheInitParams(
        disable=False,
        req_to_token_pool=requests,
        token_to_kv_pool_allocator=allocator,
        page_size=PAGE_TOKENS,
        tp_cache_group=parallel.tp_group.cpu_group,
        attn_tp_cache_group=parallel.attn_tp_group.cpu_group,
        attn_cp_cache_group=parallel.attn_cp_group.cpu_group,
        pp_cache_group=parallel.pp_group.cpu_group,
        tree_slots=(TreeSlot(component="FULL", family=TREE_TOKEN),),
    )
