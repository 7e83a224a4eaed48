"""The Lua files of this package, joined into the function library that each server runs."""

from hashlib import blake2b
from importlib.resources import files

# Each may use the names that earlier ones define.
_FILES = (
    *("era", "restores", "term", "witness", "retired", "rivals", "labels", "cancels", "slots"),
    *("handover", "upgrade", "purges", "blocks", "links", "walk"),
)

# The latest first. A library has the name of its first function.
EARLIER_FUNCTIONS = (
    b"kvpact_af3fe30dc030",  # 0.6
    b"kvpact_2915002dbdd1",  # 0.5
    b"kvpact_276a0f653d23",  # 0.4
    b"kvpact_1a4d93356449",  # 0.3
    b"kvpact_d9457a2ce3ec",  # 0.2
)

# Valkey lets a library call nothing while it loads, so the files run at the first call. Their
# local variables then last from call to call. The function is not declared read-only even for
# reads, so that the pause before a hash slot's handover holds those back too. A request may have a
# form of its own for one of the names.
_FRAME = b"""#!lua name=%(name)b
local calls = 0 -- of the function, with the present one
local before_0_6 -- whether the present one is by the name of such a release
local function start()
%(code)b
return requests
end
local requests
local names, flags = {'%(name)b', '%(earlier)b'}, {'allow-oom', 'allow-cross-slot-keys'}
for i = 1, #names do
  local function serve(_, arguments)
    calls, before_0_6 = calls + 1, i > 2
    requests = requests or start()
    return (requests[names[i] .. ' ' .. arguments[1]] or requests[arguments[1]])(arguments)
  end
  redis.register_function{function_name = names[i], flags = flags, callback = serve}
end"""

_CODE = b"\n".join(files(__package__).joinpath(f"{name}.lua").read_bytes() for name in _FILES)
FUNCTION = b"kvpact_" + blake2b(_FRAME + _CODE, digest_size=6).hexdigest().encode()
LIBRARY = _FRAME % {b"name": FUNCTION, b"earlier": b"', '".join(EARLIER_FUNCTIONS), b"code": _CODE}


def empty_library(name: bytes, function: bytes) -> bytes:
    """One that matters only by its name. Valkey wants a function in each."""
    return b"#!lua name=%b\nredis.register_function('%b', function() end)" % (name, function)
