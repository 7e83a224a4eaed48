def chain(name, count):
    return [f"{name} {at}".encode() for at in range(count)]


def store(replica, hashes, **terms):
    match = replica.run("match", hashes, **terms)
    for start in range(match.leading_hits, len(hashes), 16):
        keys = match.keys[start : start + 16]
        assert all(replica.run("offload", keys, range(len(keys))).ok)
    return hashes
