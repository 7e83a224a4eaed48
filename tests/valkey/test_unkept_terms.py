import logging

import pytest

from kvpact.adapters.terms import EngineTerms, UnkeptTerms

pytestmark = pytest.mark.valkey


def test_an_engine_warns_once_of_terms_that_its_store_cannot_keep(cluster, start, caplog):
    replica, unkept = (
        cluster.replica(1, store=start().url),
        UnkeptTerms(logging.getLogger("engine")),
    )
    for number, copies in enumerate((1, 2, 2)):
        terms = EngineTerms(tenant="acme", copies=copies).as_arguments()
        unkept.note(replica.run("offload", [b"%d" % number], [0], **terms))
        assert caplog.text.count("cannot keep their terms") == copies - 1
