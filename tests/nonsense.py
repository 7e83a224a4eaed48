"""Seeded input for fuzz tests: messages of the right shape that mean nothing, and damaged bytes."""

from msgspec import inspect, msgpack

INTEGERS = (0, 0, 1, 1, 2, 3, 5, 6, 63, 64, 512, 4095, 40_000, -1, 2**32, 2**63 - 1, 2**64 - 1)
JUNK = (b"\xdd\xff\xff\xff\xff", b"\xdf\x7f\xff\xff\xff", b"\xc6\xff\xff\xff\xff", b"\x91" * 3000)
JUNK += (b"\xc1", b"\xa2\xff\xfe", b"\xc7\x0c\xff" + b"\x7f" * 12, b"\xcb" + b"\xff" * 8, b"\0")


class Nonsense:
    """`likely` gives, for a field's name, a function whose value that field usually gets."""

    def __init__(self, rng, kind, **likely):
        self.rng = rng
        self.likely = likely
        self._kind = inspect.type_info(kind)

    def message(self):
        return msgpack.encode(self.value())

    def value(self, kind=None):
        rng, kind = self.rng, kind or self._kind
        match kind:
            case inspect.UnionType():
                return self.value(rng.choice(kind.types))
            case inspect.StructType():
                fields = [self._field(field) for field in kind.fields]
                try:
                    return kind.cls(*fields)
                except (ValueError, TypeError):  # it checks itself, as its reader must too
                    return fields
            case inspect.ListType() | inspect.VarTupleType():
                return [self.value(kind.item_type) for _ in range(rng.choice([0, 1, 1, 2, 6]))]
            case inspect.TupleType():
                return [self.value(item) for item in kind.item_types]
            case inspect.DictType():
                return {self.value(kind.key_type): self.value(kind.value_type)}
            case inspect.IntType():
                return rng.choice([n for n in INTEGERS if _allowed(kind, n)])
            case inspect.BytesType() if kind.min_length and kind.min_length == kind.max_length:
                return bytes([rng.randrange(6)]) * kind.min_length
            case inspect.BytesType():
                return bytes(rng.choices([0, 1, 2, 2, 3, 4, 18, 255], k=rng.choice([0, 1, 1, 8])))
            case inspect.EnumType():
                return rng.choice(list(kind.cls))
            case inspect.StrType():
                return rng.choice(["", "127.0.0.1:1", "\n\x1b%s"])
            case inspect.FloatType():
                return rng.choice((0.0, -1.0, 1e300, float("inf"), float("nan")))
            case inspect.BoolType():
                return rng.random() < 0.5
            case inspect.NoneType():
                return None
        raise NotImplementedError(kind)

    def _field(self, field):
        if field.name in self.likely and self.rng.random() < 0.9:
            return self.likely[field.name]()
        return self.value(field.type)


def _allowed(kind, number):
    return (
        (kind.ge is None or number >= kind.ge)
        and (kind.le is None or number <= kind.le)
        and (kind.lt is None or number < kind.lt)
    )


def mangle(rng, data):
    data = bytearray(data)
    for _ in range(rng.randint(1, 3)):
        at = rng.randrange(len(data) + 1)
        data[at : at + rng.choice([0, 1, 1, 8])] = rng.choice([*JUNK, b"", rng.randbytes(1)])
    return bytes(data)
