"""K1281: a tenant's name as a script reads it from a file."""

import pytest

from kvpact.backends.valkey import retire
from kvpact.cli import main
from kvpact.keys.identity import tenant_id


@pytest.mark.parametrize("name", ["acme\r", "acme ", "\ufeffacme"])
def test_a_name_with_blank_space_at_an_end_is_erased_only_by_force(name, monkeypatch, capsys):
    erased = []
    monkeypatch.setattr(retire, "latest_era", lambda *_: (0, []))
    monkeypatch.setattr(retire, "erase", lambda _, tenant, era: [erased.append(tenant)])
    command = ["erase", name, "--yes", "--store", "valkey://127.0.0.1:1"]
    assert main(command) == 2 and not erased
    assert "did you mean 'acme'?" in capsys.readouterr().err
    assert main([*command, "--force"]) == 0 and erased == [tenant_id(name)]
