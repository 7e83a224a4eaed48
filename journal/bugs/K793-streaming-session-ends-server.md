# K793: a streaming session's second turn ends the server

State: Fixed

An independent test of the connectors found it. SGLang's scheduler raised a TypeError.

**Cause.** Its prefetch cannot handle such a session, by its code with any storage backend.

**Fix.** `--enable-streaming-session` is refused at the start.

**Test.** `tests/engines/test_sglang_config.py::test_refused_at_start`

**Cost.** A server with that flag no longer starts.
