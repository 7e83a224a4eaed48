"""Valkey as the store. The Lua files hold the protocol, and say why it is safe."""
