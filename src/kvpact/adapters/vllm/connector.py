"""vLLM's connector interface. One instance lives in the scheduler and one in each worker."""

from collections.abc import Callable
from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorRole,
    KVConnectorTransferResults,
    SupportsHMA,
)
from vllm.lora.request import LoRARequest
from vllm.v1.core.kv_cache_manager import KVCacheBlocks, KVCacheManager
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.outputs import KVConnectorOutput
from vllm.v1.request import Request

from kvpact.adapters.vllm import hooks
from kvpact.adapters.vllm.counts import BlockCounts, BlockMetrics
from kvpact.adapters.vllm.layout import ChainLayout
from kvpact.adapters.vllm.messages import StepPlan, StepReport
from kvpact.adapters.vllm.model import LoadedModel
from kvpact.adapters.vllm.pages import Pages
from kvpact.adapters.vllm.planner import Planner
from kvpact.adapters.vllm.recipe import ServerRecipe
from kvpact.adapters.vllm.replica import count_equal_ranks, host_for_scheduler, join_replica
from kvpact.adapters.vllm.settings import check_scheduler, read_settings, refusal
from kvpact.adapters.vllm.sizes import heads_of
from kvpact.adapters.vllm.weights import Weights
from kvpact.adapters.vllm.worker import Worker


class KVPactConnector(KVConnectorBase_V1, SupportsHMA):
    def __init__(
        self, vllm_config: VllmConfig, role: KVConnectorRole, kv_cache_config: KVCacheConfig
    ) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._settings = read_settings(vllm_config)
        self._weights: Weights | None = None  # in the scheduler
        self._pausing = False
        self._worker: Worker | None = None
        self._model: LoadedModel | None = None
        self.update_flag = hooks.UpdateFlag()

    @property
    def requires_kv_delivery(self) -> bool:
        return False  # a lost offload costs a later miss, no more

    @classmethod
    def build_kv_connector_stats(cls, data: dict[str, int] | None = None) -> BlockCounts:
        return BlockCounts(data or {})

    @classmethod
    def build_prom_metrics(cls, *arguments: Any) -> BlockMetrics:
        return BlockMetrics(*arguments)

    def shutdown(self) -> None:
        if self._weights is not None:
            self._planner.close()
        if self._worker is not None:
            self._worker.close()
            self._worker = None

    # In the scheduler

    def bind_kv_cache_manager(self, kv_cache_manager: KVCacheManager) -> None:
        if not issubclass(self._vllm_config.scheduler_config.get_scheduler_cls(), Scheduler):
            raise refusal("--scheduler-cls must name a subclass of vLLM's Scheduler.")
        self._layout = ChainLayout(kv_cache_manager, self._kv_cache_config, self._vllm_config)
        super().bind_kv_cache_manager(kv_cache_manager)
        hooks.watch_engine()

    def bind_scheduler(self, scheduler: Scheduler) -> None:
        if self._weights is not None:
            return
        check_scheduler(scheduler)
        config, parallel = self._vllm_config, self._vllm_config.parallel_config
        ranks = parallel.tensor_parallel_size * parallel.pipeline_parallel_size
        caches = hooks.LocalCaches(scheduler, on_reset=self._prepare_reset)
        weights = Weights(
            self._settings.generation, ranks, caches, in_pieces=self._settings.cuts_by_head
        )
        self._planner = Planner(config, self._settings, self._layout, weights, scheduler)
        self._recipe = ServerRecipe(config, self._layout, self._settings.recipe_file)
        self._weights = weights

    def set_xfer_handshake_metadata_pp_aware(self, metadata: object) -> None:
        """MultiConnector passes on one connector's handshake only, so ours is in the reports."""

    def on_new_request(self, request: Request) -> None:
        self._planner.arrive(request)

    def get_num_new_matched_tokens(
        self, request: Request, num_computed_tokens: int
    ) -> tuple[int | None, bool]:
        tokens = self._planner.stored_tokens(request, num_computed_tokens)
        return tokens, bool(tokens)

    def update_state_after_alloc(
        self, request: Request, blocks: KVCacheBlocks, num_external_tokens: int
    ) -> None:
        self._planner.admit(request, num_external_tokens)

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> StepPlan:
        return self._planner.plan(scheduler_output.num_scheduled_tokens)

    def update_connector_output(self, connector_output: KVConnectorOutput) -> None:
        report = connector_output.kv_connector_worker_meta
        if report is not None and (arrived := self._planner.record(report)):
            connector_output.finished_recving = arrived.union(
                connector_output.finished_recving or ()
            )
        if report is not None and self._weights is not None:
            self._recipe.follow(report.identity, self._weights.fingerprint)
        if released := self._planner.take_released():  # only if there is no other connector
            connector_output.finished_sending = released

    def request_finished_all_groups(
        self, request: Request, block_ids: object
    ) -> tuple[bool, dict[str, Any] | None]:
        return self._planner.finish(request)

    # MultiConnector calls this one if another connector cannot handle groups of layers.
    request_finished = request_finished_all_groups

    def has_pending_push_work(self) -> bool:
        return self._planner.has_work()

    def get_kv_connector_stats(self) -> BlockCounts | None:
        if self._weights is None:
            return None
        counts = dict(+self._planner.counts)
        self._planner.counts.clear()
        return BlockCounts(counts) if counts else None

    def bind_alarm(self, wake_engine: Callable[[], None]) -> None:
        self._planner.amendments.wake_engine = wake_engine

    def note_pausing(self, pausing: bool) -> None:
        self._pausing = pausing

    def reset_cache(self) -> bool:
        """vLLM also calls this at a pause or a sleep, in case the weights change. The fingerprint
        will show whether they did, so only a reset at another time hides the stored blocks."""
        self.doubt_weights()
        if self._weights is not None and not self._pausing:
            self._weights.hide_stored_blocks()
        return True

    def doubt_weights(self) -> None:
        if self._weights is not None:
            self._weights.doubt()

    def _prepare_reset(self) -> None:
        """vLLM resets its cache only if no request holds a block."""
        self.doubt_weights()
        self._planner.take_back_reloads()

    def note_adapter(self, adapter: LoRARequest) -> None:
        self._planner.inputs.note_adapter(adapter)

    def name_weights(self, name: str) -> None:
        self.doubt_weights()
        if self._weights is not None and self._settings.follow_weight_version:
            self._planner.name_weights(name)

    # In a worker

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        cache = self._kv_cache_config
        # A layer that is in no group reads another layer's cache.
        groups = {
            name: group
            for group, spec in enumerate(cache.kv_cache_groups)
            for name in spec.layer_names
            if name in kv_caches
        }
        layers, settings = {name: kv_caches[name] for name in groups}, self._settings
        heads = self._heads = heads_of(self._vllm_config, layers) if settings.cuts_by_head else None
        pages = Pages(
            [*layers.values()],
            cache.num_blocks,
            settings.pool_bytes,
            [*groups.values()],
            by_head=bool(heads),
        )
        equal_ranks = count_equal_ranks(self._vllm_config, cache)
        executor = join_replica(self._vllm_config, settings, pages, equal_ranks, heads)
        self._worker = Worker(
            executor, pages, host_for_scheduler(self._vllm_config), self.update_flag
        )
        self.update_flag.watch(self._vllm_config)
        hooks.find_worker(self._vllm_config, self.bind_vllm_worker)

    def bind_vllm_worker(self, vllm_worker: Any) -> None:
        if self._model is None:  # vLLM shakes hands again when it wakes up
            self._model = LoadedModel(
                self._vllm_config, vllm_worker, self._settings.harmless, self._heads
            )
            self.update_flag.shared_store = self._model.shared_store
            if (draft := self._model.draft()) is not None:
                self.update_flag.watch_model(draft)

    def bind_connector_metadata(self, connector_metadata: StepPlan) -> None:
        super().bind_connector_metadata(connector_metadata)
        assert self._worker is not None and self._model is not None
        self._plan = connector_metadata
        if self._plan.clear_encoder_cache:
            self._model.clear_encoder_cache()
        self._worker.begin_step(self._plan, self._model)

    def start_load_kv(self, forward_context: object, **kwargs: object) -> None:
        """Nothing to do: reloads started when the plan was bound."""

    def wait_for_layer_load(self, layer_name: str) -> None:
        """Nothing to do: a request runs only once its reload is over."""

    def save_kv_layer(self, *args: object, **kwargs: object) -> None:
        """Nothing to do: all layers are copied together after the forward pass."""

    def wait_for_save(self) -> None:
        assert self._worker is not None and self._model is not None
        self._worker.offload(self._plan, self._model)

    def get_transfer_results(self, finished_req_ids: set[str]) -> KVConnectorTransferResults:
        abandoned = self._plan.abandoned
        return KVConnectorTransferResults(
            finished_recving=set(abandoned),
            failed_recving={request for request, blocks in abandoned.items() if blocks is None},
        )

    def get_block_ids_with_load_errors(self) -> set[int]:
        return {block for blocks in self._plan.abandoned.values() for block in blocks or ()}

    def build_connector_worker_meta(self) -> StepReport:
        assert self._worker is not None
        return self._worker.report
