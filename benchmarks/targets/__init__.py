"""One command for each figure that kvpact has a target for."""
