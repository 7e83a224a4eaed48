"""The one way in which kvpact checks a server's certificate: Valkey's, etcd's or Kubernetes's."""

import ssl
from os import PathLike


def client_context(authority: str | PathLike[str] | None) -> ssl.SSLContext:
    """With None it trusts the system's authorities. Raises OSError.

    Python's default flags differ by version, and the ranks of one store have their engines'. From
    3.13 on they refuse an authority that names no key usage, as `openssl req -x509` makes it, and
    accept one that is no root. These accept both, and so whatever any version did."""
    context = ssl.create_default_context(cafile=authority)
    context.verify_flags = ssl.VERIFY_X509_TRUSTED_FIRST | ssl.VERIFY_X509_PARTIAL_CHAIN
    return context
