"""The Lua files of this package, joined into the function library that each server runs."""

from hashlib import blake2b
from importlib.resources import files

from kvpact.migrations.valkey import labels, shortening

# Valkey lets a library call nothing while it loads, so the files run at the first call. Their
# local variables then last from call to call. The function is not declared read-only even for
# reads: they delete what is revoked, and a replica must turn them away.
_FRAME = b"""#!lua name=%(name)b
local function start()
%(code)b
return requests
end
local requests
redis.register_function{
  function_name = '%(name)b',
  flags = {'allow-oom', 'allow-cross-slot-keys'},
  callback = function(_, arguments)
    requests = requests or start()
    return requests[arguments[1]](arguments)
  end,
}"""


def _read(*names: str) -> list[bytes]:
    return [files(__package__).joinpath(f"{name}.lua").read_bytes() for name in names]


# Each may use the names that those before it define.
_LATER = _read("exports", "rivals", "blocks", "links", "walk")
_CODE = b"\n".join([*_read("basics"), shortening.READER, *_read("log"), labels.READER, *_LATER])
FUNCTION = b"kvpact_" + blake2b(_FRAME + _CODE, digest_size=6).hexdigest().encode()
LIBRARY = _FRAME % {b"name": FUNCTION, b"code": _CODE}
