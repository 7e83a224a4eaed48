"""kvpact's own store nodes as a backend."""
