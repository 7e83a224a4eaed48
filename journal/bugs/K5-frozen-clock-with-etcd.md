See [K5](K5-clock-lost-time.md).
