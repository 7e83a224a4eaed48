"""Cuts a failed run's trace down to what bears on its failure."""

from simulation.places import nodes_of

BEFORE_S = 0.05  # of an operation's first call
LAST_S = 2.5  # of a run whose failure no one operation showed
MAX_LINES = 300


def explain(violation, trace):
    """Lines for a person: the world, its faults, each rank's call, and the messages meanwhile."""
    steps = [(float(line.split(maxsplit=1)[0]), line.split(), line) for line in trace]
    operation = violation.operation
    if operation and operation.calls:
        from_s, to_s = operation.began_s - BEFORE_S, operation.ended_s
        hosts = {rank.name for rank in operation.replica.ranks}
    else:
        from_s, to_s, hosts = steps[-1][0] - LAST_S, steps[-1][0], None
    yield str(violation)
    yield from (
        line for at_s, words, line in steps if words[1] in ("world", "FAULT") and at_s <= to_s
    )
    if operation:
        yield from _calls(operation)
    meanwhile = [
        line
        for at_s, words, line in steps
        if from_s <= at_s <= to_s
        if not hosts or words[1] in ("FAULT", "LOG") or not hosts.isdisjoint(words[1:4])
    ]
    yield "Meanwhile:"
    if (left_out := len(meanwhile) - MAX_LINES) > 0:
        meanwhile[MAX_LINES // 2 : -MAX_LINES // 2] = [f"... {left_out:,} more; --trace has all"]
    yield from meanwhile


def _calls(operation):
    yield f"{operation}"
    if operation.first:
        yield f"  needs {', '.join(sorted(nodes_of(operation)))}"
    for rank in operation.replica.ranks:
        if call := operation.calls.get(rank.index):
            made = f"{'calls' if call.accepted else 'is refused'} at {call.submitted_s:.4f} s"
            ended = f"{call.completion} at {call.ended_s:.4f} s" if call.completion else "nothing"
            yield f"  {rank.name} {made}{', cancels' * call.cancelled}, and reports {ended}"
        else:
            yield f"  {rank.name} does not call"
