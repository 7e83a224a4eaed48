"""`kvpact key`: makes a key for encrypted slices."""

import argparse
import secrets

from kvpact.cli.arguments import Subparsers
from kvpact.keys.keyring import NAME, SECRET_BYTES, VARIABLE


def add_parser(subparsers: Subparsers) -> None:
    about = f"print a new random key for {VARIABLE}"
    parser = subparsers.add_parser("key", help=about, description=about)
    parser.set_defaults(run=run)
    parser.add_argument(
        "--name", help="what comes before the colon in the key that it follows (default: random)"
    )


def run(args: argparse.Namespace) -> None:
    name = secrets.token_hex(6) if args.name is None else args.name
    if not NAME.fullmatch(name):
        raise ValueError("a key's name has 1 to 32 letters, digits, '_', '.' or '-'")
    print(f"{name}:{secrets.token_hex(SECRET_BYTES)}")
