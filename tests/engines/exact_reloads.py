"""Makes every test of an adapter also check that it reloads only by exact keys."""

from unittest import mock

from kvpact import Executor
from kvpact.keys.forms import stamp_of


def only_exact_reloads():
    reload = Executor.reload

    def checked(executor, op_id, keys, *arguments, **options):
        assert all(map(stamp_of, keys)), "the adapter reloads by a key that is not exact"
        return reload(executor, op_id, keys, *arguments, **options)

    return mock.patch.object(Executor, "reload", checked)
