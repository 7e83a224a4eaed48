"""Waiting matches whose time is over at the same moment end late, and hold up every other call.

prefill-decode.md: a match ends "after `wait_s` ... Finding that out takes up to 0.15 s more",
and with many matches waiting, "other calls are not held up".

Trigger: 3,000 matches of 16 blocks, which is within `max_queued_blocks`, come in evenly over 3
s. Their chains never come, and their waits end at one moment, as for a batch with one time
limit. In the control they end as evenly as they came.

Cause: executor/matching/waiting.py, `Wait.tick`: "the last walk waits for no turn". So
`Operations.tick` (executor/operations/life.py) begins all those walks in one turn of the loop,
outside the budget that `Waits` keeps.
"""

import time

import _rig

WAITS, SPREAD_S, WAIT_S = 3000, 3, 5


def run(own, control):
    chains, opened, made, probes = [_rig.chain(at, 16) for at in range(WAITS)], {}, 0, 0
    overrun = held_up = 0.0
    began = time.monotonic()
    while (now := time.monotonic() - began) < 30 and (opened or made < WAITS):
        while made < WAITS and now >= (due := SPREAD_S * made / WAITS):
            wait_s = WAIT_S if control else WAIT_S - due
            if (call := own.ex.match(made, chains[made], wait_s=wait_s)).accepted:
                opened[call] = time.monotonic() + wait_s
            made += 1
        if SPREAD_S + 1 + probes * 0.02 < now and probes < 200:  # noqa: SIM102
            if (call := own.ex.lookup(probes := probes + 1, [b"key"])).accepted:
                opened[call] = time.monotonic()
        for done in own.ex.poll(0.005):
            late = time.monotonic() - opened.pop(done.submission)
            if done.reasons[0] == "absent":
                overrun, held_up = (
                    (max(overrun, late), held_up)
                    if done.kind == "match"
                    else (overrun, max(held_up, late))
                )
    return overrun, held_up


def scene(rig, control):
    overrun, held_up = rig.replica(rig.store(8)).do(run, control)[0]
    print(
        "expected: every match ends within 0.15 s of its wait, and a lookup takes a few milliseconds"  # noqa: E501
    )
    print(f"got: a match ended {overrun:.2f} s after its wait, and a lookup took {held_up:.2f} s")
    return overrun > 0.25 and held_up > 0.2


_rig.main(scene)
