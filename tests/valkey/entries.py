"""Entries of the log as release 0.11 made them. Times are Unix times."""

import struct

from kvpact.backends.valkey import log
from tests.valkey.steps import call


def _entry(subject, time_s, tenant=b""):
    return struct.pack("<BI3s16s6s2s", 9, 0, tenant, subject, _ms(time_s), tenant[3:])


def _ms(time_s):
    return int(time_s * 1000).to_bytes(6, "little")


def expiries(stamps, time_s):
    windows = {}
    for stamp in stamps:
        windows[stamp - stamp % 64] = windows.get(stamp - stamp % 64, 0) | 1 << stamp % 64
    return [_entry(struct.pack("<QQ", *window), time_s) for window in windows.items()]


def debt(name, called_s, time_s):
    return _entry(_ms(called_s) + b"\xde\xff" + name, time_s)


def blanket(tenant, slots, called_s, time_s):
    return _entry(_ms(called_s) + b"\xdd\xff" + struct.pack(">II", *slots), time_s, tenant)


def enter(server, *entries):
    call(server, "revoke", log.with_sums(entries))
