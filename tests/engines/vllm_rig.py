"""vLLM's real scheduler, cache allocator and output aggregator around a model that only checks.

Every rank has the real connector, executor and cache tensors. The stand-in model writes, for each
token, bytes that depend on the whole prefix, the request's extras, the rank and the weights, and
fails if a request starts on top of anything else.
"""

import hashlib
import itertools
import os
import pickle
import signal
import tempfile
import threading
import time
from collections import Counter, deque
from contextlib import ExitStack, contextmanager
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import torch
from cluster import pause_executor, resume_executor
from vllm import SamplingParams
from vllm.config import (
    CacheConfig,
    DeviceConfig,
    KVTransferConfig,
    ModelConfig,
    ParallelConfig,
    SchedulerConfig,
    SpeculativeConfig,
    VllmConfig,
)
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.utils import KVOutputAggregator
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.multimodal.inputs import MultiModalFeatureSpec, PlaceholderRange
from vllm.platforms import current_platform
from vllm.utils.hashing import sha256
from vllm.v1 import kv_cache_interface as specs
from vllm.v1.core import kv_cache_utils
from vllm.v1.core import single_type_kv_cache_manager as managers
from vllm.v1.core.encoder_cache_manager import EncoderCacheManager
from vllm.v1.core.sched.async_scheduler import AsyncScheduler
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.engine import core
from vllm.v1.kv_cache_layout import KVCacheLayout
from vllm.v1.outputs import KVConnectorOutput, ModelRunnerOutput
from vllm.v1.request import Request
from vllm.v1.structured_output import StructuredOutputManager
from vllm.v1.worker.utils import allocate_kv_cache

from kvpact import Executor, Kind
from kvpact.adapters.entrance import marked
from kvpact.adapters.vllm import connector, hooks
from kvpact.adapters.vllm.counts import miss
from kvpact.adapters.vllm.identity import namespace_of

MODEL = "EleutherAI/pythia-70m"
BLOCK = 16
HEADS = 2
SAMPLED = 7  # the one token that the stand-in model ever says
RUN_LIMIT_S = 60
OLD_VLLM = hasattr(kv_cache_utils, "get_kv_cache_configs")  # 0.31
# The `kv_transfer_params` of vLLM's proxies. Most give the decoder the prefiller's answer instead.
FOR_PREFILLER = {"do_remote_decode": True, "do_remote_prefill": False} | dict.fromkeys(
    ("remote_engine_id", "remote_block_ids", "remote_host", "remote_port")
)
FOR_DECODER = {"do_remote_decode": False, "do_remote_prefill": True, "transfer_id": "xfer-1"}

kv_cache_utils.init_none_hash(sha256)
torch.set_num_threads(1)  # on a busy machine, spinning threads make tiny tensors take seconds


def transfer_config(settings, **overrides):
    """The long margin is so that a busy machine cuts no reload short. None gives the default."""
    settings = {"deadline_margin_s": 30} | settings
    if settings["deadline_margin_s"] is None:
        del settings["deadline_margin_s"]
    return {
        "kv_connector": "KVPactConnector",
        "kv_connector_module_path": "kvpact.adapters.vllm",
        "kv_role": "kv_both",
        "kv_load_failure_policy": "recompute",
        "kv_connector_extra_config": settings,
    } | overrides


def multi_config(*connectors):
    inner = [each | {"kv_load_failure_policy": "fail"} for each in connectors]  # the default
    return {
        "kv_connector": "MultiConnector",
        "kv_role": "kv_both",
        "kv_load_failure_policy": "recompute",
        "kv_connector_extra_config": {"connectors": inner},
    }


def kvpact_in(outer):
    found = hooks.connectors_of(SimpleNamespace(connector=outer))
    return next(each for each in found if isinstance(each, connector.KVPactConnector))


@mock.patch.object(type(current_platform), "support_hybrid_kv_cache", lambda _: True)  # as a GPU
def engine_config(
    transfer,
    *,
    overlap=False,
    max_tokens=2048,
    step_tokens=256,
    speculation=None,
    lora=None,
    **model,
):
    model = {"model": MODEL, "dtype": "bfloat16", "skip_tokenizer_init": True} | model
    model = ModelConfig(**model)
    target = {"target_model_config": model, "target_parallel_config": ParallelConfig()}
    config = VllmConfig(
        model_config=model,
        speculative_config=speculation and SpeculativeConfig(**speculation, **target),
        cache_config=CacheConfig(block_size=BLOCK, enable_prefix_caching=True),
        scheduler_config=SchedulerConfig(
            max_num_seqs=min(256, step_tokens),
            max_num_batched_tokens=step_tokens,
            max_model_len=max_tokens,
            is_encoder_decoder=False,
            async_scheduling=overlap,
        ),
        lora_config=lora,
        device_config=DeviceConfig("cpu"),
        kv_transfer_config=transfer and KVTransferConfig(**transfer),
    )
    config.model_config.max_model_len = max_tokens
    return config


def cache_configs(config, blocks, *, layers=3, head_size=8, layout="LBHNC", windows=None, **spec):
    """The scheduler's and a worker's cache configuration, planned by vLLM.

    `windows` has each layer's window, or None for full attention. `head_size` may be a list too.
    There is memory for `blocks` blocks of every layer.
    """
    config.cache_config.kv_cache_layout = layout
    windows = windows or [None] * layers
    sizes = head_size if isinstance(head_size, list) else [head_size] * len(windows)
    memory = [blocks * HEADS * BLOCK * sum(sizes) * 4]
    spec |= {"block_size": BLOCK, "num_kv_heads": HEADS, "dtype": torch.bfloat16}
    by_layer = {
        f"layers.{layer}.attn": _layer_config(window, spec | {"head_size": size})
        for layer, (window, size) in enumerate(zip(windows, sizes, strict=True))
    }
    if OLD_VLLM:
        managers.register_all_kvcache_specs(config)
        workers = kv_cache_utils.get_kv_cache_configs(config, [by_layer], memory)
        return kv_cache_utils.generate_scheduler_kv_cache_config(workers), workers[0]
    from vllm.v1.core import kv_cache_planning

    groups = kv_cache_planning.get_global_kv_cache_groups(config, [by_layer])
    scheduler, workers = kv_cache_planning.plan_kv_cache(config, [by_layer], memory, groups)
    return scheduler, workers[0]


def _layer_config(window, spec):
    sliding = {"sliding_window": window} if window else {}
    if OLD_VLLM:
        return (specs.SlidingWindowSpec if window else specs.FullAttentionSpec)(**spec, **sliding)
    manager = managers.SlidingWindowManager if window else managers.FullAttentionManager
    return manager.layer_config(specs.AttentionSpec(**spec), **sliding)


def make_scheduler(config, cache_config):
    config.cache_config.num_gpu_blocks = cache_config.num_blocks
    kind = AsyncScheduler if config.scheduler_config.async_scheduling else Scheduler
    period, hashed = core.resolve_kv_cache_block_sizes(cache_config, config)
    scheduler = kind(
        config, cache_config, StructuredOutputManager(config), period, hash_block_size=hashed
    )
    # Room for media, which the model whose configuration we borrow would not be given.
    scheduler.max_num_encoder_input_tokens = 1000
    scheduler.encoder_cache_manager = EncoderCacheManager(1000)
    return scheduler


def sent(message):
    """As vLLM passes it between its processes."""
    return pickle.loads(pickle.dumps(message))


def _nothing_soon():
    time.sleep(0.001)
    return []


_ADAPTERS = tempfile.TemporaryDirectory()


def adapter_path(name, weights=None):
    (folder := Path(_ADAPTERS.name, name)).mkdir(exist_ok=True)
    (folder / "adapter_model.safetensors").write_text(weights or name)
    return str(folder)


def image(identifier):
    place = PlaceholderRange(offset=2 * BLOCK, length=BLOCK)
    return [
        MultiModalFeatureSpec(data=None, modality="image", identifier=identifier, mm_position=place)
    ]


class Rank:
    """Stands in for vLLM's worker."""

    def __init__(self, config, cache_config, rank, addresses, windows):
        layout = KVCacheLayout[config.cache_config.kv_cache_layout]
        caches = allocate_kv_cache(cache_config, torch.device("cpu"), layout)
        self.layers = [
            (group, windows[int(name.split(".")[1])], caches[name].view(torch.int64))
            for group, spec in enumerate(cache_config.kv_cache_groups)
            for name in spec.layer_names
        ]
        self.model = torch.nn.Linear(32, 1, bias=False).requires_grad_(False)
        self.draft = torch.nn.Linear(1, 1, bias=False).requires_grad_(False)
        self.draft.weight.fill_(1)
        self.draft.load_weights = self.draft.weight.fill_
        self.embeddings = {}  # by image: the weights that encoded it
        self.outer = KVConnectorFactory.create_connector(
            config, KVConnectorRole.WORKER, cache_config
        )
        self.connector = kvpact_in(self.outer)

        def join_replica(config, settings, pages, equal_ranks, heads):
            self.shard = rank // equal_ranks
            self.executor = Executor(
                pages.pool,
                store=settings.store,
                rank=rank,
                ranks=addresses,
                shard=self.shard,
                namespace=namespace_of(config, settings, pages.describe()),
                generation=settings.generation,
            )
            return self.executor

        with (
            mock.patch.object(connector, "join_replica", join_replica),
            mock.patch.object(connector, "host_for_scheduler", lambda _: "127.0.0.1"),
            mock.patch.object(hooks.UpdateFlag, "watch"),
            mock.patch.object(hooks, "find_worker", lambda _, found: found(self)),
        ):
            self.outer.register_kv_caches(caches)

    def get_model(self):
        return self.model

    def get_draft_model(self):
        return self.draft

    def reset_encoder_cache(self):
        self.embeddings.clear()

    def load(self, weights):
        self.model.weight[0] = torch.tensor(list(hashlib.sha256(weights.encode()).digest()))

    def finish_step(self, finished_requests):
        """The calls that vLLM's model runners make after the forward pass, in their order."""
        self.outer.start_load_kv(None)
        self.outer.wait_for_save()
        results = self.outer.get_transfer_results(finished_requests)
        output = KVConnectorOutput(
            finished_recving=results.finished_recving,
            failed_recving=results.failed_recving,
            invalid_block_ids=self.outer.get_block_ids_with_load_errors(),
            kv_connector_worker_meta=sent(self.outer.build_connector_worker_meta()),
        )
        self.outer.clear_connector_metadata()
        return output


class Engine:
    """`overlap` plans each step before the last one's output is in, as vLLM does on a GPU.

    With `stages`, a step is planned while those of the later stages are open, and the first stage
    has a sampled token only that many steps later.

    `wrap` is given the connector's configuration, and may put it inside a MultiConnector's.
    """

    def __init__(
        self,
        cluster,
        *,
        ranks=2,
        machines=1,
        blocks=200,
        overlap=False,
        stages=1,
        role="kv_both",
        weights="first",
        cache=(),
        engine=(),
        wrap=dict,
        **settings,
    ):
        settings = {"store": cluster.store, "generation": "first", "pool_size": "1MiB"} | settings
        config = engine_config(
            wrap(transfer_config(settings, kv_role=role)), overlap=overlap, **dict(engine)
        )
        config.parallel_config.tensor_parallel_size = ranks // stages
        scheduler_cache, worker_cache = cache_configs(config, blocks, **dict(cache))
        config.parallel_config.pipeline_parallel_size = stages  # each has the same layers here
        addresses = cluster.rank_addresses(ranks, machines)
        windows = dict(cache).get("windows") or [None] * len(
            worker_cache.kv_cache_groups[0].layer_names
        )
        self.ranks = [Rank(config, worker_cache, rank, addresses, windows) for rank in range(ranks)]
        cluster.callback(self.close)
        self.scheduler = make_scheduler(config, scheduler_cache)
        self.connector = kvpact_in(self.scheduler.get_kv_connector())
        cluster.callback(self.connector.shutdown)
        self.planner = self.connector._planner
        for rank in self.ranks:
            rank.executor.wait_ready(30)
        self.weights = weights
        self.reused = {}  # by request: the tokens that it did not have to compute
        self.answers = {}  # by request: its `kv_transfer_params`
        self.prefills = {}  # by request: vLLM's counts of its prompt's tokens
        self.operations = Counter()  # by kind
        self.counts = Counter()  # blocks, by the outcome that vLLM's metrics would show
        self.misses = Counter()  # requests, by cause
        self._watch_operations()
        self._aggregator = KVOutputAggregator(ranks)
        self._in_flight = deque()
        self._open_steps = overlap + stages - 1
        self._stages = stages
        self._token_due = {}  # by life of a request: the step in which the first stage has it
        self._steps = 0
        self._ids = itertools.count()
        self._born_under = {}

    @property
    def weights(self):
        return self._weights

    @weights.setter
    def weights(self, weights):
        """Writes the tensors in place, which the connector does not see."""
        self._weights = weights
        for rank in self.ranks:
            rank.load(weights)

    def _watch_operations(self):
        operations, take_counts = self.planner._operations, self.connector.get_kv_connector_stats
        match, end_step = operations.match, operations.end_step

        def counted_match(*arguments, **options):
            self.operations[Kind.MATCH] += 1
            return match(*arguments, **options)

        def counted_step(plan):
            end_step(plan)
            self.operations += {Kind.RELOAD: len(plan.reloads), Kind.OFFLOAD: len(plan.offloads)}

        def kept_counts():
            stats = take_counts()
            for name, count in stats.data.items() if stats else ():
                cause = name.removeprefix(miss(""))
                (self.counts if cause == name else self.misses)[cause] += count
            return stats

        operations.match, operations.end_step = counted_match, counted_step
        self.connector.get_kv_connector_stats = kept_counts

    def close(self):
        for rank in self.ranks:
            rank.connector.shutdown()

    def add(self, tokens, new_tokens=1, arguments=None, **extras):
        """`arguments` are a client's `vllm_xargs`, with its `kv_transfer_params` among them."""
        sampling = extras.pop("sampling", None) or SamplingParams(
            max_tokens=new_tokens, ignore_eos=True, extra_args=arguments
        )
        sampling.extra_args = marked(sampling.extra_args, "vllm_xargs")  # as at the entrance
        ahead = getattr(self.scheduler, "num_hash_lookahead_tokens", 0)  # 0.31 has none
        hasher = kv_cache_utils.get_request_block_hasher(BLOCK, sha256, *[ahead] * bool(ahead))
        request = Request(
            f"r{next(self._ids)}", list(tokens), sampling, None, block_hasher=hasher, **extras
        )
        self.scheduler.add_request(request)
        return request

    def generate(self, tokens, new_tokens=1, **extras):
        """Run one request until the engine is idle, and return how many tokens it reused."""
        request = self.add(tokens, new_tokens, **extras)
        self.run()
        assert request.num_output_tokens == new_tokens
        return self.reused[request.request_id]

    def run(self, until=None):
        deadline = time.monotonic() + RUN_LIMIT_S
        while not until() if until else self.scheduler.has_requests() or self._in_flight:
            assert time.monotonic() < deadline, "the engine is stuck"
            if not self.step():
                time.sleep(0.001)

    def is_matched(self, request):
        chain = self.planner._chains.get(request.request_id)
        return chain is not None and chain.end is not None and not chain.matching

    def run_until_matched(self, request):
        """Leaves the reload to the next step."""
        with self.requests_held():
            self.run(until=lambda: self.is_matched(request))
        assert self.planner._chains.get(request.request_id).hits

    @contextmanager
    def replies_held(self):
        """The workers hear nothing from their executors."""
        with ExitStack() as held:
            for rank in self.ranks:
                held.enter_context(mock.patch.object(rank.executor, "poll", _nothing_soon))
            yield

    def before_piece(self, number, action):
        """Call `action` once all ranks are about to ask for this piece of a reload, from 0."""
        together = threading.Barrier(len(self.ranks), action)
        for rank in self.ranks:

            def reload(*arguments, pieces=itertools.count(), real=rank.executor.reload, **options):  # noqa: B008
                if next(pieces) == number:
                    together.wait(RUN_LIMIT_S)
                return real(*arguments, **options)

            rank.executor.reload = reload

    def requests_held(self):
        """The connector is asked about waiting requests, but vLLM hears "not known yet"."""
        ask = self.connector.get_num_new_matched_tokens
        return mock.patch.object(
            self.connector, "get_num_new_matched_tokens", lambda *a: ask(*a) and (None, False)
        )

    def step(self):
        tokens = 0
        if self.scheduler.has_requests():
            scheduled = self.scheduler.schedule()
            self._in_flight.append(self.execute(scheduled))
            tokens = scheduled.total_num_scheduled_tokens
        while len(self._in_flight) > self._open_steps * self.scheduler.has_requests():
            for client in self.scheduler.update_from_output(*self._in_flight.popleft()).values():
                for each in client.outputs:
                    self.answers[each.request_id] = each.kv_transfer_params
                    self.prefills.setdefault(each.request_id, each.prefill_stats)
        return tokens

    def end_open_steps(self):
        """Take in their outputs and plan no other, as in a pause that keeps the requests."""
        while self._in_flight:
            self.scheduler.update_from_output(*self._in_flight.popleft())

    def load_weights(self, weights):
        """As a trainer does that goes straight to the workers."""
        self.weights = weights
        for rank in self.ranks:
            rank.connector.update_flag.set()

    def core(self, kind=core.EngineCore):
        """vLLM's own engine object, around this scheduler and workers that do nothing."""
        engine = kind.__new__(kind)
        engine.batch_queue, engine._process_engine_step = self._in_flight, self.step
        engine.scheduler, engine.model_executor = self.scheduler, mock.MagicMock(is_sleeping=False)
        engine._checkpoint_state, engine._kv_cache_reclaimable = mock.Mock(is_restored=True), False
        engine.mm_receiver_cache = None
        return engine

    def name_weights(self, name):
        self.core().set_weight_version(name)

    def evict_local_blocks(self):
        cache = self.scheduler.kv_cache_manager
        cache.evict_blocks(set(range(1, cache.block_pool.num_gpu_blocks)))

    def signal_executors(self, number, ranks):
        """A pause takes in the keeper, which would replace the executor."""
        act = {signal.SIGSTOP: pause_executor, signal.SIGCONT: resume_executor}.get(number)
        for rank in ranks:
            pid = self.ranks[rank].executor.stats().executor_pid
            act(pid) if act else os.kill(pid, number)

    def execute(self, scheduled):
        self._steps += 1
        for rank in self.ranks:
            rank.outer.bind_connector_metadata(sent(scheduled.kv_connector_metadata))
        for request_id, inputs in scheduled.scheduled_encoder_inputs.items():
            media = self.scheduler.requests[request_id].mm_features
            self.ranks[0].embeddings |= {media[index].identifier: self.weights for index in inputs}
        ids = list(scheduled.num_scheduled_tokens)
        sampled = [self.forward(id_, scheduled.num_scheduled_tokens[id_]) for id_ in ids]
        outputs = [
            self._output(ids, sampled, rank.finish_step(scheduled.finished_req_ids))
            for rank in self.ranks
        ]
        return scheduled, self._aggregator.aggregate(outputs)

    def _output(self, ids, sampled, connector_output):
        fields = {
            "req_ids": ids,
            "sampled_token_ids": sampled,
            "kv_connector_output": connector_output,
        }
        if "req_id_to_index" in ModelRunnerOutput.__dataclass_fields__:  # 0.31
            fields["req_id_to_index"] = {id_: index for index, id_ in enumerate(ids)}
        return ModelRunnerOutput(**fields)

    def forward(self, request_id, tokens):
        request = self.scheduler.requests[request_id]
        stop = request.num_computed_tokens
        start = stop - tokens
        self.reused.setdefault(request_id, start)
        tables = self.scheduler.kv_cache_manager.get_block_ids(request_id)
        positions = torch.arange(stop)
        marks = self._marks(request, stop)
        # A request that was running when the weights changed keeps its old blocks, as in vLLM.
        life = request_id, request.num_preemptions
        checked = start if self._born_under.setdefault(life, self.weights) == self.weights else 0
        if self._steps < self._token_due.get(life, 0):
            marks[start:] += 1
            self._born_under[life] = None  # vLLM itself goes on from the wrong block
        if stop >= request.num_tokens:
            self._token_due[life] = self._steps + self._stages
        layers = (
            (100 * rank.shard + number, *layer)
            for rank in self.ranks
            for number, layer in enumerate(rank.layers)
        )
        for index, group, window, layer in layers:
            size = layer.shape[2]
            block, offset = torch.tensor(tables[group])[positions // size], positions % size
            cells = torch.arange(layer[0, :, 0].numel()).view(HEADS, -1)
            right = marks[:, None, None] + cells + 1000 * index
            seen = slice(max(start - window + 1, 0) if window else 0, checked)
            found = layer[block[seen], :, offset[seen]]
            assert torch.equal(found, right[seen]), f"{request_id} was given a wrong block"
            layer[block[start:], :, offset[start:]] = right[start:]
        return [SAMPLED] if stop >= request.num_tokens else []

    def _marks(self, request, count):
        adapter = request.lora_request and request.lora_request.lora_name
        mark = hashlib.sha256(repr((self.weights, request.cache_salt, adapter)).encode())
        encoded_by = self.ranks[0].embeddings.get
        media = {
            item.mm_position.offset: (item.identifier, encoded_by(item.identifier, self.weights))
            for item in request.mm_features
        }
        tokens = itertools.chain(request.prompt_token_ids, itertools.repeat(SAMPLED))
        marks = []
        for position, token in zip(range(count), tokens, strict=False):
            mark.update(f"{token}{media.get(position)},".encode())
            marks.append(int.from_bytes(mark.digest()[:7]))
        return torch.tensor(marks)
