"""K974: which certificates pass does not depend on Python's version."""

import ssl
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

import kvpact
from kvpact.net.tls import client_context

FLAGS = {"3.11": 0, "3.13": ssl.VERIFY_X509_STRICT | ssl.VERIFY_X509_PARTIAL_CHAIN}


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """Its root names no key usage."""
    folder = tmp_path_factory.mktemp("certificates")

    def make(name, *options):
        new = f"req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN={name}"
        command = ["openssl", *new.split(), "-keyout", f"{name}.key", "-out", name, *options]
        subprocess.run(command, cwd=folder, check=True, capture_output=True)

    make("root")
    make("stranger")
    make("middle", "-CA", "root", "-CAkey", "root.key")
    make("server", "-CA", "middle", "-CAkey", "middle.key", "-addext", "subjectAltName=DNS:store")
    (folder / "chain").write_text("".join((folder / n).read_text() for n in ("server", "middle")))
    return folder


def shake_hands(folder, authority, name):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(folder / "chain", folder / "server.key")
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context(folder / authority).wrap_bio(down, up, server_hostname=name)
    for end in client, context.wrap_bio(up, down, server_side=True):
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    client.do_handshake()


@pytest.mark.parametrize("python", FLAGS)
def test_the_same_authorities_pass_with_each_pythons_defaults(folder, monkeypatch, python):
    def create(usual=ssl.create_default_context, **options):
        context = usual(**options)
        context.verify_flags = ssl.VERIFY_X509_TRUSTED_FIRST | FLAGS[python]
        return context

    monkeypatch.setattr(ssl, "create_default_context", create)
    for authority in "root", "middle":
        shake_hands(folder, authority, "store")
    for authority, name in ("stranger", "store"), ("root", "other"):
        with pytest.raises(ssl.SSLCertVerificationError):
            shake_hands(folder, authority, name)


def test_no_other_module_makes_a_context():
    sources = Path(kvpact.__file__).parent.rglob("*.py")
    makers = [path.name for path in sources if "create_default_context" in path.read_text()]
    assert makers == ["tls.py"]
