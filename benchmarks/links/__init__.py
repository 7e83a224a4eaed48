"""Chat traffic on capped links and on starved cores, for kvpact and for its peers."""
