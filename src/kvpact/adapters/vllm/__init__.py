"""The vLLM connector. vLLM loads it from here by name; see docs/vllm.md."""

from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory

from kvpact.adapters.vllm.connector import KVPactConnector
from kvpact.adapters.vllm.entrance import watch_entrance
from kvpact.adapters.vllm.media import watch_media
from kvpact.adapters.vllm.rendering import watch_rendering

__all__ = ["KVPactConnector"]

# MultiConnector finds the class that reads a connector's counts by this name.
KVConnectorFactory.register_connector("KVPactConnector", __name__, "KVPactConnector")
watch_entrance()
watch_media()
watch_rendering()
