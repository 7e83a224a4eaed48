"""The load generator, the fault injector and the history checker.

A `Plan` describes a run, and `run` makes it. One folder for each job:

    workloads   what each replica is asked to do, and when; pure functions of a seed or a trace
    cluster     the processes of a local store: nodes, etcd, Valkey, relays
    load        a rank's process, which plays a workload through the public API
    faults      the schedule of faults, and how each is done
    history     what the ranks record, and its file
    checks      the history held against the promises
    report      the figures and the timeline
    drills      fixed runs, with measures beside their targets
"""
