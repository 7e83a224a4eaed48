"""What is lost with a file, with a table's oldest entry, or for another store's sake."""

from pathlib import Path
from runpy import run_path
from types import SimpleNamespace

from durable import flip
from open_bugs import open_bug, promised
from retention.test_timer import FIRST_S, Machine
from simulated.test_foreign_bans import Story, story_in
from store.test_unsynced import KEYS, blocks_in, fill

from kvpact import Reason, adapters
from kvpact.keys.identity import ID_BYTES
from kvpact.node.serve.identities import MAX_REMEMBERED, Uses
from kvpact.node.volume.notes import CLOCK
from kvpact.protocol.messages import Identify
from kvpact.protocol.revocations import identity_retirement, model_retirement


@open_bug("K1267")
def test_another_stores_ban_on_a_lent_node_hides_no_block_of_the_lender():
    with story_in(0) as world:
        story = Story(world)
        story.ban()
        story.run(5)
        assert story.hits(tenant="other") == 24
        promised(story.hits())


@open_bug("K1267")
def test_a_timer_that_has_lost_all_its_notes_does_not_run_ahead():
    (machine := Machine()).start()
    machine.reboot(7200)
    assert machine.start().now() == FIRST_S
    del machine.notes[CLOCK]
    promised(machine.start().now() <= FIRST_S)


@open_bug("K1267")
def test_a_damaged_log_does_not_empty_a_data_directory(cluster, stalls, tmp_path):
    node, _ = fill(cluster, stalls, data := tmp_path / "data", 64)
    node.kill()
    assert blocks_in(data) == len(KEYS)
    flip(data / "kvpact.log", 0)
    promised(blocks_in(data))


@open_bug("K1346")
def test_sglang_remembers_every_page_that_outlasts_its_expiry():
    # By its path, since its package imports SGLang.
    module = run_path(Path(adapters.__file__).parent / "sglang/outlasting.py")
    own, pages = module["Outlasting"](), list(map(str, range(module["MAX_PAGES"] + 1)))
    own.note(pages, SimpleNamespace(reasons=[Reason.OUTLASTS] * len(pages)))
    assert own.has_any(pages[:1])
    promised(own.has_any(pages[-1:]))


@open_bug("K1347")
def test_a_models_retirement_reaches_an_identity_that_has_long_been_idle():
    uses, generation, idle = Uses(), b"g" * ID_BYTES, b"i" * ID_BYTES
    uses.named(Identify(idle, generation, "model='old'"))
    ban = [model_retirement(generation, "model='old'")]
    assert uses.retirements(ban) == [identity_retirement(idle)]
    for number in range(MAX_REMEMBERED):
        uses.named(Identify(number.to_bytes(ID_BYTES), generation, "model='new'"))
    promised(uses.retirements(ban))
