"""The documents' links lead somewhere, and the README's example does what it says."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
from cluster import Cluster

ROOT = Path(__file__).parents[1]
PAGES = [
    ROOT / "README.md",
    ROOT / "CHANGELOG.md",
    ROOT / "experiments/README.md",
    *sorted(ROOT.glob("docs/*.md")),
    *sorted(ROOT.glob("journal/**/*.md")),
]


def prose(page):
    """The page without its blocks of code."""
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text(encoding="utf-8"))


def anchors(page):
    """Those that GitHub makes of the page's headings."""
    headings = re.findall(r"(?m)^#+ +(.+)$", prose(page))
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def dead_links(page):
    dead = []
    for link in re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`]*`", "", prose(page))):
        if re.match(r"[a-z]+:", link):
            continue
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            dead.append(link)
    return dead


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_every_relative_link_and_anchor_resolves(page):
    assert dead_links(page) == []


def test_a_missing_file_or_heading_is_noticed(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# The `store=` flag\n```sh\n# comment\n```\n"
        "[a](#the-store-flag) [b](page.md#comment) [`c`](gone.md) [d](https://example.org)\n"
    )
    assert dead_links(page) == ["page.md#comment", "gone.md"]


def test_the_readmes_example_prints_what_its_comment_says():
    readme = (ROOT / "README.md").read_text(encoding="utf-8")
    (example,) = re.findall(r"(?ms)^```python\n(.*?)^```", readme)
    expected = re.findall(r"(?m)^ *print\(.*\)  # (.+)$", example)
    with Cluster() as cluster:
        free = {7400: cluster.node().address, 7401: cluster.node().address, 7500: cluster.address()}
        example = re.sub(r"127\.0\.0\.1:(\d+)", lambda found: free[int(found[1])], example)
        done = subprocess.run(
            [sys.executable, "-c", example], capture_output=True, text=True, timeout=60, check=False
        )
    assert done.returncode == 0, done.stderr
    assert expected
    assert done.stdout.splitlines() == expected


@pytest.mark.parametrize("page", ["retention.md", "tenants.md"])
def test_an_example_works_on_a_miss_a_partial_hit_and_a_full_hit(cluster, page):
    text = (ROOT / "docs" / page).read_text(encoding="utf-8")
    example = re.search(r"(?ms)^```python\n(.*?)^```", text)[1]
    for hashes in ([b"a"], [b"a", b"b"], [b"a", b"b"]):
        (executor,) = cluster.replica(1).ranks
        slots = list(range(len(hashes)))
        exec(example, {"executor": executor, "step": 1, "hashes": hashes, "slots": slots})
        tenant = "acme" if "acme" in example else None
        assert all(executor.match(2, hashes, tenant=tenant, wait_s=10).result(20).ok)
