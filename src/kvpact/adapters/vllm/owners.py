"""Whose a request is, as the API server sees it. Its media are shared within that owner alone."""

import json
from collections.abc import Iterator, Mapping
from typing import Any

import msgspec
from vllm.config import VllmConfig

from kvpact.adapters.entrance import checked
from kvpact.adapters.terms import ServerTerms, terms_of_request

FIELD = "vllm_xargs"


def owner_of(config: VllmConfig, arguments: Mapping[str, Any] | None) -> str | None:
    """None for a request that shares nothing. The scheduler decides by the same two functions."""
    try:
        return json.dumps(terms_of_request(_server_terms(config), checked(arguments, FIELD)).tenant)
    except ValueError:
        return None


def _server_terms(config: VllmConfig) -> ServerTerms:
    """A render server has none."""
    transfer = config.kv_transfer_config
    settings = next(_own_settings(vars(transfer)), {}) if transfer else {}
    given = {name: settings[name] for name in ServerTerms.__struct_fields__ if name in settings}
    return msgspec.convert(given, ServerTerms)


def _own_settings(connector: Mapping[str, Any]) -> Iterator[Mapping[str, Any]]:
    settings = connector.get("kv_connector_extra_config") or {}
    if connector.get("kv_connector") == "KVPactConnector":
        yield settings
    for inner in settings.get("connectors", ()):  # of a MultiConnector
        yield from _own_settings(inner)
