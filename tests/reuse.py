"""Traffic whose blocks are wanted again in different ways. Each is a list of chains."""


def fresh(rng, shortest, longest):
    return [rng.randbytes(16) for _ in range(rng.randint(shortest, longest))]


def sessions(rng, count, turns, gap):
    """One session starts each time unit; its growing context returns after each gap."""
    timed = []
    for now in range(count):
        chain = fresh(rng, 4, 20)
        for _ in range(turns()):
            timed.append((now, chain))
            now, chain = now + gap * rng.lognormvariate(0, 0.5), chain + fresh(rng, 1, 2)
    return [chain for _, chain in sorted(timed)]


def chat(rng):
    return sessions(rng, 2500, lambda: 1 if rng.random() < 0.9 else rng.randint(2, 12), gap=80)


def agents(rng):
    return sessions(rng, 300, lambda: rng.randint(3, 25), gap=2)


def read_twice(rng):
    return sessions(rng, 2000, lambda: 2, gap=15)


def passing_fashions(rng):
    texts = [fresh(rng, 4, 20) for _ in range(500)]
    return [texts[at // 8 - int(rng.expovariate(1 / 40))] + fresh(rng, 1, 1) for at in range(4000)]


def agents_and_scans(rng):
    chains = agents(rng)
    for at in range(len(chains), 0, -800):
        chains[at:at] = [fresh(rng, 20, 40) for _ in range(100)]
    return chains
