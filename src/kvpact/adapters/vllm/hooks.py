"""Wrappers that let the connector hear of weight changes, which vLLM does not tell it about, and
keep waiting requests off the blocks of other weights.

With `provenance.py`, `answers.py`, `entrance.py`, `media.py` and `rendering.py`, this is all that
the connector alters in vLLM.
"""

import functools
from collections.abc import Callable
from typing import Any

from vllm.config import VllmConfig
from vllm.lora.request import LoRARequest
from vllm.model_executor.model_loader import get_model_architecture
from vllm.utils.import_utils import resolve_obj_by_qualname
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.engine import EngineCoreRequestType
from vllm.v1.engine.core import EngineCore, EngineCoreProc
from vllm.v1.request import Request, RequestStatus

from kvpact.adapters.vllm.settings import has_divided_experts

# A worker's methods that write weights. Releases differ in which of them they have.
_WORKER_UPDATES = (
    "apply_model",
    "finish_weight_update",
    "load_model",
    "reload_weights",
    "reset_weights",
    "start_weight_update",
    "update_weights",
)
# Any other call on the workers may write weights: an extension's method, say, or a function.
_READ_ONLY_CALLS = (
    "check_health",
    "compute_weight_checksums",
    "flush_aux_output",
    "has_incomplete_weight_update",
    "init_weight_transfer_engine",
    "notify_kv_cache_ready",
    "release_late_interaction_query_cache",
    "set_kv_cache_reclaimable",
    "synchronize_device",
)
# What releases after 0.31 call when a waiting request lets go of its blocks, with the arguments.
_LATER_ACCOUNTS = (
    ("_unreserve_parked",),
    ("_set_kv_fetch_stage", None),
    ("_refresh_queued_workload",),
)


_ANNOUNCE = "kvpact_announce_update"  # a method that workers are given, and their counter's key


class UpdateFlag:
    """Raised in a worker's process whenever something starts to write weights.

    Engines that divide a model's experts count such starts together. So if the count is the same
    after a step as before it, no other engine's new weights have had a part in that step.
    """

    def __init__(self) -> None:
        self.raised = False
        self.shared_store: Any = None  # torch's, among the workers that divide the experts
        self.known_count = 0
        self._taken_step = 0

    def count_updates(self) -> int:
        return 0 if self.shared_store is None else self.shared_store.add(_ANNOUNCE, 0)

    def hear_other_engines(self) -> None:
        if (count := self.count_updates()) != self.known_count:
            self.raised, self.known_count = True, count

    def take(self, step: int = 0) -> bool:
        """The report of `step` is to tell the scheduler."""
        if raised := self.raised:
            self._taken_step = step  # first, since another thread reads both
            self.raised = False
        return raised

    def is_news(self, reported_step: int) -> bool:
        """Whether there is an update that the reports up to that step do not tell of."""
        return self.raised or self._taken_step > reported_step

    def watch(self, config: VllmConfig) -> None:
        worker = _worker_class(config)
        if not hasattr(worker, _ANNOUNCE):
            setattr(worker, _ANNOUNCE, lambda _: None)
        for name in (*_WORKER_UPDATES, _ANNOUNCE):
            if hasattr(worker, name):
                _before(worker, name, self.set)
        # Trainers that bypass the engine go straight to the model.
        self.watch_model(get_model_architecture(config.model_config)[0])

    def watch_model(self, model: Any) -> None:
        _before(model, "load_weights", self.set)

    def set(self, *_: object, **__: object) -> None:
        self.raised = True
        if self.shared_store is not None:
            self.shared_store.add(_ANNOUNCE, 1)


def find_worker(config: VllmConfig, found: Callable[[Any], None]) -> None:
    """Give `found` vLLM's worker, which asks its connector for a handshake before any step."""
    _before(_worker_class(config), "get_kv_connector_handshake_metadata", found)


def connectors_of(scheduler: Any) -> list[Any]:
    """Its connector, or those inside its MultiConnector."""
    found, unopened = [], [scheduler.connector]
    while unopened:
        connector = unopened.pop()
        if inner := getattr(connector, "sub_connectors", None):
            unopened += inner
        else:
            found.append(connector)
    return found


@functools.cache  # once a process
def watch_engine() -> None:
    """Tell the scheduler's connector, if it is ours, of its scheduler and of calls on workers."""

    def tell(scheduler: Any, method: str, *arguments: object) -> None:
        for connector in connectors_of(scheduler):
            if hasattr(connector, method):
                getattr(connector, method)(*arguments)

    def on_call(engine: EngineCore, method: object, *_: object, **__: object) -> None:
        if method not in _READ_ONLY_CALLS:
            tell(engine.scheduler, "doubt_weights")
            if has_divided_experts(engine.scheduler.vllm_config):
                engine.model_executor.collective_rpc(_ANNOUNCE)  # it may get no step for long

    def on_version(engine: EngineCore, weight_version: str) -> None:
        tell(engine.scheduler, "name_weights", weight_version)

    def on_adapter(engine: EngineCore, lora_request: LoRARequest) -> None:
        tell(engine.scheduler, "note_adapter", lora_request)

    def on_listening(engine: EngineCoreProc, *_: object, **__: object) -> None:
        wakeup = EngineCoreRequestType.WAKEUP, None
        tell(engine.scheduler, "bind_alarm", lambda: engine.input_queue.put_nowait(wakeup))

    clear_caches = EngineCore._reset_caches

    @functools.wraps(clear_caches)
    def clear_caches_for_pause(engine: EngineCore, *args: Any, **kwargs: Any) -> Any:
        tell(engine.scheduler, "note_pausing", True)
        try:
            return clear_caches(engine, *args, **kwargs)
        finally:
            tell(engine.scheduler, "note_pausing", False)

    EngineCore._reset_caches = clear_caches_for_pause
    # The engine asks for the connector before its first step.
    _before(Scheduler, "get_kv_connector", lambda it: tell(it, "bind_scheduler", it))
    _before(EngineCore, "collective_rpc", on_call)
    _before(EngineCoreProc, "process_input_sockets", on_listening)
    _before(EngineCore, "add_lora", on_adapter)
    _before(EngineCore, "set_weight_version", on_version)
    _before(EngineCoreProc, "reset_prefix_cache", _end_open_steps)


def _end_open_steps(
    engine: EngineCoreProc, reset_running_requests: bool = False, *_: object, **__: object
) -> None:
    """With a connector that loads, vLLM frees a preempted request's blocks only once its steps have
    ended, but its reset expects them to be free at once. So they are ended first, as by a pause."""
    if reset_running_requests and engine.batch_queue:
        before = engine.scheduler.pause_state
        engine.scheduler.set_pause_state(PauseState.PAUSED_ALL)
        try:
            while engine.batch_queue:
                engine._process_engine_step()
        finally:
            engine.scheduler.set_pause_state(before)


class LocalCaches:
    """vLLM's own caches of blocks and of image embeddings, in the scheduler."""

    def __init__(self, scheduler: Scheduler, on_reset: Callable[[], None]) -> None:
        self._scheduler = scheduler
        blocks = scheduler.kv_cache_manager
        self._count_free: Callable[[], int] = blocks.block_pool.get_num_free_blocks
        self._free_when_idle: int = self._count_free()
        self._unwatched_reset = blocks.reset_prefix_cache
        _before(blocks, "reset_prefix_cache", on_reset)

    def are_idle(self) -> bool:
        return self._count_free() == self._free_when_idle

    def clear(self) -> None:
        """Only while idle. The workers must drop their embeddings in the same step."""
        if not self._unwatched_reset():
            raise RuntimeError("kvpact: vLLM would not clear the prefix cache of an idle engine")
        self._scheduler.reset_encoder_cache()


class WaitingRequests:
    """vLLM's queues of requests that do not run yet."""

    def __init__(
        self,
        scheduler: Scheduler,
        before_step: Callable[[], None],
        holds: Callable[[Request], bool],
    ) -> None:
        """A request that is about to start gets no blocks if `holds` says so.

        The answer "not known yet" is not enough. vLLM overrules it for a request that reads no
        cache, such as one for its prompt's log-probabilities, and a MultiConnector may not ask.
        """
        self._scheduler = scheduler
        allocate = scheduler.kv_cache_manager.allocate_slots

        @functools.wraps(allocate)
        def allocate_unless_held(request: Request, *args: Any, **kwargs: Any) -> Any:
            starts = request.status != RequestStatus.RUNNING and not request.num_computed_tokens
            return None if starts and holds(request) else allocate(request, *args, **kwargs)

        scheduler.kv_cache_manager.allocate_slots = allocate_unless_held
        _before(scheduler, "schedule", lambda *_, **__: before_step())

    def are_paused(self) -> bool:
        return self._scheduler.pause_state is not PauseState.UNPAUSED

    def start_again(self, request: Request) -> bool:
        """Free the blocks of a request whose reload has ended, and queue it as if it were new.

        False if vLLM has not heard of that end yet, so that the workers may still be copying.
        """
        scheduler, request_id = self._scheduler, request.request_id
        loading = request.status == RequestStatus.WAITING_FOR_REMOTE_KVS
        if loading and request_id not in scheduler.finished_recving_kv_req_ids:
            return False
        scheduler.finished_recving_kv_req_ids.discard(request_id)
        scheduler.failed_recving_kv_req_ids.discard(request_id)
        scheduler.kv_cache_manager.free(request)
        scheduler._inflight_prefills.discard(request)
        request.num_computed_tokens = 0
        request.status = (
            RequestStatus.PREEMPTED if request.num_preemptions else RequestStatus.WAITING
        )
        scheduler.kv_holding_waiting.remove_requests([request])
        scheduler.waiting.prepend_request(request)
        for name, *arguments in _LATER_ACCOUNTS:
            if hasattr(scheduler, name):
                getattr(scheduler, name)(request, *arguments)
        return True


def _worker_class(config: VllmConfig) -> Any:
    return resolve_obj_by_qualname(config.parallel_config.worker_cls)


def _before(owner: Any, name: str, notify: Callable[..., None]) -> None:
    """Call `notify` ahead of a method, since an update that fails has changed some weights."""
    method = getattr(owner, name)

    @functools.wraps(method)
    def wrapper(*args: Any, **kwargs: Any) -> Any:
        notify(*args, **kwargs)
        return method(*args, **kwargs)

    setattr(owner, name, wrapper)
