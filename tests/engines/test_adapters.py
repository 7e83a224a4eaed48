"""What both engine adapters share: the weights' fingerprint and the list of settings."""

import copy
import dataclasses
import enum
import logging
import os
import random
import subprocess
import sys
from base64 import urlsafe_b64encode
from hashlib import sha256
from pathlib import Path
from types import SimpleNamespace
from zipfile import ZipFile, ZipInfo

import pytest
import torch
from open_bugs import open_bug, promised

from kvpact import Reason
from kvpact.adapters import fingerprint
from kvpact.adapters.fingerprint import fingerprint_rank, fingerprint_replica, weights_of
from kvpact.adapters.identity import digest_settings, join_ranks, list_settings, shown_settings
from kvpact.adapters.recipes import Publisher, SglangRecipe
from kvpact.adapters.samples import WeightSamples
from kvpact.adapters.terms import UnkeptTerms


def model_with_odd_weights() -> torch.nn.Module:
    torch.manual_seed(1)
    model = torch.nn.Sequential(torch.nn.Linear(33, 65, dtype=torch.bfloat16))
    model.transposed = torch.nn.Parameter(torch.randn(40, 50).t())
    model.experts = torch.nn.Parameter(torch.randn(1, 3, 700).to(torch.float8_e4m3fn))
    model.column = torch.nn.Parameter(torch.randn(1, 5)[:, 2])
    model.unused = torch.nn.Parameter(torch.empty(0))
    model.register_buffer("scale", torch.tensor(0.5))
    model.register_buffer("scratch", torch.zeros(4), persistent=False)
    return model


def fingerprint_of(model: torch.nn.Module) -> bytes:
    return fingerprint_rank(weights_of(model))


@pytest.mark.parametrize("chunk_bytes", [64, 1000, 1 << 20])
def test_one_flipped_bit_of_any_weight_changes_the_fingerprint(monkeypatch, chunk_bytes):
    model, rng = model_with_odd_weights(), random.Random(chunk_bytes)
    before = fingerprint_of(model)
    monkeypatch.setattr(fingerprint, "_CHUNK_BYTES", chunk_bytes)
    for name, weight in model.state_dict().items():
        bits = weight.view({1: torch.int8, 2: torch.int16, 4: torch.int32}[weight.itemsize])
        for _ in range(10 if bits.numel() else 0):
            index = tuple(rng.choice([0, size - 1, rng.randrange(size)]) for size in bits.shape)
            bits[index] ^= 1
            assert fingerprint_of(model) != before, (name, index)
            bits[index] ^= 1
    assert fingerprint_of(model) == before


def test_equal_weights_have_one_fingerprint_whatever_their_scratch_and_strides():
    model, other = model_with_odd_weights(), model_with_odd_weights()
    other.scratch += 1
    other.transposed.data = other.transposed.data.contiguous()
    assert fingerprint_of(model) == fingerprint_of(other)


def test_weights_and_ranks_that_swap_places_differ():
    a, b = torch.zeros(4), torch.ones(4)
    assert fingerprint_rank([("k", a), ("v", b)]) != fingerprint_rank([("k", b), ("v", a)])
    assert fingerprint_replica([b"a", b"b"]) != fingerprint_replica([b"b", b"a"])


def test_weights_that_cannot_be_read_match_nothing():
    model = torch.nn.Linear(4, 4, device="meta")
    assert fingerprint_of(model) != fingerprint_of(model)


@pytest.mark.parametrize("bytes_left", [0, 63])
def test_a_weight_whose_memory_was_freed_matches_nothing(bytes_left):
    model = torch.nn.Linear(4, 4).requires_grad_(False)
    model.weight.untyped_storage().resize_(bytes_left)
    assert fingerprint_of(model) != fingerprint_of(model)


class Slotted:
    __slots__ = ("data",)

    def __init__(self, data):
        self.data = data


def on_a_parameter(layer, weight):
    layer.left = torch.nn.Parameter(torch.empty(0))
    layer.left.quant_state = SimpleNamespace(absmax=weight)


def in_a_hidden_layer(layer, weight):
    layer.hidden = [torch.nn.Module()]
    layer.hidden[0].register_buffer("w", weight)


PLACES = {
    "attribute": lambda layer, w: setattr(layer, "packed", w),
    "tuple": lambda layer, w: setattr(layer, "mega", (None, [w])),
    "dict": lambda layer, w: setattr(layer, "by_expert", {3: {"up": w}}),
    "scheme": lambda layer, w: setattr(layer, "scheme", SimpleNamespace(of=layer, k=Slotted(w))),
    "buffer that is not saved": lambda layer, w: layer.register_buffer("w", w, persistent=False),
    "attribute of a parameter": on_a_parameter,
    "layer that is not registered": in_a_hidden_layer,
}


@pytest.mark.parametrize("place", PLACES)
def test_a_weight_counts_wherever_it_was_moved(place):
    def model_with(value):
        model = torch.nn.Sequential(torch.nn.Module())
        PLACES[place](model[0], torch.full((2, 4), value, dtype=torch.uint8))
        return model

    assert fingerprint_of(model_with(1)) == fingerprint_of(model_with(1))
    assert fingerprint_of(model_with(1)) != fingerprint_of(model_with(2))


def test_a_layer_whose_kernel_keeps_its_weight_matches_nothing():
    layer = torch.nn.Linear(64, 64)
    layer.quant_method = SimpleNamespace(scales=torch.ones(64, 2, dtype=torch.uint8))
    layer.input_size_per_partition = layer.output_size_per_partition = 64
    assert fingerprint_of(layer) == fingerprint_of(layer)
    layer.weight = None  # its bias and its scales are still there
    assert fingerprint_of(layer) != fingerprint_of(layer)


def test_scratch_does_not_count_if_it_is_known_or_declared():
    def fingerprint_with(name, harmless=()):
        model = torch.nn.Sequential(torch.nn.Module())
        setattr(model[0], name, torch.rand(4, 4))
        model[0].pointers = torch.tensor([id(model), random.getrandbits(40)])
        return fingerprint_rank(weights_of(model, harmless))

    assert fingerprint_with("kv_cache") == fingerprint_with("workspace")
    assert fingerprint_with("out") != fingerprint_with("out")
    assert fingerprint_with("out", ["weights.*.out"]) == fingerprint_with("kv_cache")


class Layout(enum.Enum):
    NHD = 1
    HND = 2


@dataclasses.dataclass
class Cache:
    layout: Layout = Layout.NHD
    dtype: torch.dtype = torch.float16
    operations: frozenset[str] = frozenset(("a", "b", "c"))
    scales: torch.Tensor = dataclasses.field(default_factory=lambda: torch.zeros(2000))
    overrides: dict = dataclasses.field(default_factory=dict)
    loader: object = torch.nn.Linear
    port: int = 1


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("layout", Layout.HND),
        ("dtype", torch.bfloat16),
        ("operations", frozenset("ab")),
        ("scales", torch.zeros(2000).index_fill(0, torch.tensor(1000), 1)),
        ("overrides", {"rope": {"factor": 2}}),
        ("overrides", None),
        ("loader", torch.nn.Conv1d),
        ("added_by_a_later_release", True),
    ],
)
def test_every_setting_counts_unless_listed_as_harmless(field, value):
    def identity(cache: Cache) -> str:
        return digest_settings(list_settings({"cache": cache}, ["*.port"]))

    cache = Cache()
    cache.itself = cache
    changed = copy.deepcopy(cache)
    changed.port = 2
    assert identity(changed) == identity(cache)
    setattr(changed, field, value)
    assert identity(changed) != identity(cache)


def test_the_store_is_shown_no_text_but_can_tell_texts_apart():
    plain = {"size": 16, "scale": -1e-5, "on": True, "none": None, "dtype": torch.float16}
    texts = {"key": "hunter2", "digits": "1234", "quoted": "<a.b>", "raw": b"7", "path": Path("p")}
    shown = shown_settings(list_settings(plain | texts, ()))
    assert {name: shown[name] for name in plain} == {n: repr(value) for n, value in plain.items()}
    assert all(shown[name].startswith("#") for name in texts)
    assert len(set(shown.values())) == len(shown)


def test_another_ranks_settings_are_listed_only_where_they_differ():
    joined = join_ranks([{"a": "1", "b": "2"}, {"a": "1", "b": "2"}, {"a": "3"}])
    assert joined == {"a": "1", "b": "2", "a (on rank 2)": "3", "b (on rank 2)": "unset"}


DIGEST_OF_ACME = """
import sys, torch, acme.model
from kvpact.adapters.code import digest_code
print(digest_code(acme.model.Layer() if sys.argv[1] == "layer" else torch.nn.Identity()).hex())
"""


@pytest.mark.parametrize("brings", ["layer", "plugin"])
def test_a_plugins_helpers_and_the_releases_that_it_requires_count(tmp_path, brings):
    def digest_with(folder, scale=1, kernels="1.0", undeclared="1.0", loose=1, unused=1, **others):
        files = {
            "acme/__init__.py": "",
            "acme/model.py": "import torch\nclass Layer(torch.nn.Module): ...",
            "acme/ops.py": f"SCALE = {scale}",
            "acme/late.py": "def run(): import fast.rope, helper, absent, logs, loose.table, live",
            "acme/later.py": "def run(): import zipped, shared.ours, shared.theirs, hiding",
            "fast/__init__.py": "",
            "fast-1.dist-info/METADATA": f"Name: fast\nVersion: {undeclared}",
            "fast-1.dist-info/top_level.txt": "fast",
            "fast-1.dist-info/RECORD": (
                f"fast/__init__.py,sha256={others.get('rebuilt')},0\n../bin/fast,sha256={folder},0"
            ),
            "live/__init__.py": others.get("editable", ""),
            "live-1.dist-info/METADATA": "Name: live\nVersion: 1",
            "live-1.dist-info/top_level.txt": "live",
            "live-1.dist-info/RECORD": f"live/__init__.py,,\n_live_editable.py,sha256={folder},0",
            "live-1.dist-info/direct_url.json": '{"dir_info": {"editable": true}}',
            "~ast-0.dist-info/METADATA": "Name: fast-before\nVersion: 0",  # as a killed pip leaves
            "~ast-0.dist-info/top_level.txt": "fast",
            "shared/theirs/__init__.py": "",
            "first/shared/ours/__init__.py": others.get("in_namespace", ""),
            "hiding.py": "",
            "first/hiding.py": others.get("hiding", ""),
            "theirs-1.dist-info/METADATA": "Name: theirs\nVersion: 1",
            "theirs-1.dist-info/top_level.txt": "shared\nhiding",
            "theirs-1.dist-info/RECORD": "shared/theirs/__init__.py,,\nhiding.py,,",
            "helper.py": "import importlib\nimportlib.import_module('deeper')",
            "deeper.py": f"SHIFT = {loose}",
            "acme/kernel.cpp": others.get("kernel", ""),
            "common/__init__.py": others.get("linked", ""),
            "loose/table.py": "from .sizes import SIZE\n" + others.get("table", ""),
            "loose/sizes.py": others.get("relative", ""),
            "acme/v1/ops.py": "SCALE = 1",
            "acme/v2/ops.py": "SCALE = 2",
            "logs/run/train.py": others.get("logged", ""),
            "unused.py": f"SHIFT = {unused}",
            "acme-1.dist-info/METADATA": "Name: acme\nVersion: 1\nRequires-Dist: acme-kernels>0",
            "acme_kernels-1.dist-info/METADATA": f"Name: acme-kernels\nVersion: {kernels}",
        }
        if brings == "plugin":
            files["acme-1.dist-info/entry_points.txt"] = "[vllm.general_plugins]\nacme = acme:patch"
        for name, text in files.items():
            (tmp_path / folder / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / folder / name).write_text(text)
        (tmp_path / folder / "acme/common").symlink_to("../common")
        (tmp_path / folder / "acme/chosen").symlink_to("v2" if "relinked" in others else "v1")
        (tmp_path / folder / "common/again").symlink_to(".")
        with ZipFile(tmp_path / folder / "archive.zip", "w") as archive:
            archive.writestr(ZipInfo("zipped.py"), others.get("zipped", ""))
        paths = (str(tmp_path / folder / part) for part in ("first", "", "archive.zip"))
        environment = os.environ | {"PYTHONPATH": ":".join(paths)}
        command = [sys.executable, "-c", DIGEST_OF_ACME, brings]
        return subprocess.check_output(command, env=environment)

    first = digest_with("first")
    assert digest_with("copy") == first
    assert digest_with("corrected", scale=8) != first
    assert digest_with("newer kernels", kernels="1.1") != first
    assert digest_with("newer undeclared library", undeclared="1.1") != first
    assert digest_with("edited module", loose=2) != first
    assert digest_with("edited unused files", unused=2, logged="EDITED = 1") == first
    edits = "kernel", "linked", "table", "relative", "relinked", "editable", "rebuilt"
    edits += "zipped", "in_namespace", "hiding"
    assert [edit for edit in edits if digest_with(edit, **{edit: "EDITED = 1"}) == first] == []


def digest_among(folder, files, installed=()):
    """`installed` has each library's files as its installer found them."""
    made = {}
    for name, text in dict(installed).items():
        sha = urlsafe_b64encode(sha256(text.encode()).digest()).decode().rstrip("=")
        about = f"{(library := name.partition('/')[0])}-1.dist-info"
        line = f"{name},sha256={sha},{len(text)}\n"
        made |= {name: text, f"{about}/RECORD": made.get(f"{about}/RECORD", "") + line}
        made[f"{about}/METADATA"] = f"Name: {library}\nVersion: 1"
    files = made | files
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)
    command = [sys.executable, "-c", DIGEST_OF_ACME, "layer"]
    return subprocess.check_output(command, cwd=folder)


def acme(layer="class Layer(torch.nn.Module): ..."):
    return {"acme/__init__.py": "", "acme/model.py": f"import torch\n{layer}"}


def test_a_library_that_is_edited_in_place_counts_and_one_that_is_only_there_does_not(tmp_path):
    installed, hot_fix = {"kernels/__init__.py": "SCALE = 1"}, {"kernels/__init__.py": "SCALE = 8"}
    first = digest_among(tmp_path / "first", acme(), installed)
    assert digest_among(tmp_path / "without it", acme()) == first
    assert digest_among(tmp_path / "edited", acme() | hot_fix, installed) != first


ENGINE = acme("from sglang.layers import Layer") | {
    "sglang/layers.py": "import torch\nclass Layer(torch.nn.Module): ..."
}


def test_an_engine_that_runs_from_its_source_tree_counts_by_its_files(tmp_path):
    first, same, edited = (
        digest_among(
            tmp_path / str(number), ENGINE | {"sglang/__init__.py": "", "sglang/a.py": text}
        )
        for number, text in enumerate(["SCALE = 1", "SCALE = 1", "SCALE = 8"])
    )
    assert first == same != edited


@open_bug("K1329")
def test_another_build_of_the_engines_version_counts(tmp_path):
    first, same, other = (
        digest_among(
            tmp_path / str(number), ENGINE, {"sglang/__init__.py": "", "sglang/a.py": text}
        )
        for number, text in enumerate(["SCALE = 1", "SCALE = 1", "SCALE = 8"])
    )
    assert first == same
    promised(other != first)


def test_a_module_that_is_imported_by_a_computed_name_counts(tmp_path):
    files = acme() | {"acme/late.py": "def run(kind): return __import__(kind + '_rope')"}
    first, same, edited = (
        digest_among(tmp_path / str(number), files | {"fast_rope.py": f"SCALE = {scale}"})
        for number, scale in enumerate([1, 1, 8])
    )
    assert first == same != edited


def samples_notice(write):
    torch.manual_seed(0)
    model = torch.nn.Sequential(*(torch.nn.Linear(512, 8) for _ in range(100))).bfloat16()
    samples = WeightSamples([model])
    assert not samples.check()()
    write(model)
    return samples.check()()


def test_samples_notice_a_step_of_training_that_changes_one_weight_in_a_hundred():
    def train(model):
        for weight in model.parameters():
            weight.data.view(torch.int16).add_(torch.rand(weight.shape) < 0.01)

    assert samples_notice(train)


def test_samples_notice_weights_that_are_replaced():
    assert samples_notice(lambda model: [setattr(each, "weight", None) for each in model])
    assert samples_notice(lambda model: model.float())


@open_bug("K1325")
def test_samples_notice_a_write_of_one_tensor():
    promised(samples_notice(lambda model: model[1].weight.data.zero_()))


def test_a_large_file_of_a_plugin_is_not_read_into_memory(tmp_path):
    (tmp_path / "acme").mkdir()
    (tmp_path / "acme/__init__.py").touch()
    (tmp_path / "acme/model.py").write_text("import torch\nclass Layer(torch.nn.Module): ...")
    with (tmp_path / "acme/checkpoint").open("wb") as file:
        file.truncate(256 << 20)
    traced = DIGEST_OF_ACME.replace("print(", "import tracemalloc\ntracemalloc.start()\n(")
    command = [sys.executable, "-c", f"{traced}print(tracemalloc.get_traced_memory()[1])", "layer"]
    peak = subprocess.check_output(command, env=os.environ | {"PYTHONPATH": str(tmp_path)})
    assert int(peak) < 128 << 20


def test_an_engine_warns_once_if_dates_keep_its_blocks_out_of_the_store(caplog):
    unkept = UnkeptTerms(logging.getLogger("engine"))
    for reason, warnings in [(Reason.OUTLASTS, 0), (Reason.CLOCK, 1), (Reason.CLOCK, 1)]:
        unkept.note(SimpleNamespace(ok=[False], reasons=[reason]))
        assert len(caplog.records) == caplog.text.count("disagree on the date") == warnings


@pytest.mark.parametrize("path", ["~no-such-router/recipe.json", "a\0b", "/proc/recipe.json"])
def test_a_recipe_file_that_cannot_be_written_costs_only_a_warning(caplog, path):
    Publisher(path, logging.getLogger("engine")).publish(SglangRecipe("0" * 32, "0" * 32, 16))
    assert "cannot write the recipe_file" in caplog.text
