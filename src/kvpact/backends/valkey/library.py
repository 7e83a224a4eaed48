"""The Lua files of this package, joined into the function library that each server runs."""

from hashlib import blake2b
from importlib.resources import files

# Each may use the names that earlier ones define.
_FILES = ("era", "slots", "upgrade", "rivals", "blocks", "walk")

# Valkey lets a library call nothing while it loads, so the files run at the first call. Their
# local variables then last from call to call. The function is not declared read-only even for
# reads, so that the pause before a hash slot's handover holds those back too.
_FRAME = b"""#!lua name=%(name)b
local calls = 0 -- of the function, with the present one
local function start()
%(code)b
return requests
end
local requests
redis.register_function{
  function_name = '%(name)b',
  flags = {'allow-oom', 'allow-cross-slot-keys'},
  callback = function(_, arguments)
    calls = calls + 1
    requests = requests or start()
    return requests[arguments[1]](arguments)
  end,
}"""

_CODE = b"\n".join(files(__package__).joinpath(f"{name}.lua").read_bytes() for name in _FILES)
FUNCTION = b"kvpact_" + blake2b(_FRAME + _CODE, digest_size=6).hexdigest().encode()
LIBRARY = _FRAME % {b"name": FUNCTION, b"code": _CODE}
