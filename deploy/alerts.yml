groups:
  - name: kvpact
    rules:
      - alert: KvpactNodeDown
        expr: up{job="kvpact-node"} == 0 or kvpact_node_serving == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Store node {{ $labels.instance }} is down, stuck or not yet serving."

      - alert: KvpactNodeIsolated
        expr: kvpact_node_isolated == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Store node {{ $labels.instance }} serves, but cannot reach etcd."

      # One long pause leaves the window before the alert fires.
      - alert: KvpactNodeSlow
        expr: rate(kvpact_node_stalled_seconds_total[2m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Store node {{ $labels.instance }} cannot answer for over 10% of the time."

      - alert: KvpactDriveSick
        expr: kvpact_node_drives_well < kvpact_node_drives
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A drive of store node {{ $labels.instance }} is full, hangs or fails."

      - alert: KvpactDriveErrors
        expr: >-
          increase(kvpact_node_disk_damaged_blocks_total[10m]) > 0
          or increase(kvpact_node_disk_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A drive of store node {{ $labels.instance }} had an error or a damaged block."

      - alert: KvpactChangedFrames
        expr: increase(kvpact_node_wrong_tags_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Slices were changed on their way to store node {{ $labels.instance }}."

      - alert: KvpactNodeOverloaded
        expr: rate(kvpact_node_shed_jobs_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Store node {{ $labels.instance }} sheds work: its {{ $labels.direction }}bound link is full."

      # Also fires for a node that Prometheus reaches and executors do not. It asks for the present
      # and for each of three earlier minutes, so a node that flaps counts and a healed one does not.
      - alert: KvpactNodeAvoided
        expr: >
          count by (node) (count by (node, replica) (kvpact_rank_node_share))
          and on (node) last_over_time(kvpact_rank_node_share[1m] offset 1m)
          and on (node) last_over_time(kvpact_rank_node_share[1m] offset 2m)
          and on (node) last_over_time(kvpact_rank_node_share[1m] offset 3m)
        keep_firing_for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Replicas that hold back from store node {{ $labels.node }}: {{ $value }}."

      - alert: KvpactReplicaRefusesWork
        expr: min by (replica) (kvpact_rank_ready) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Replica {{ $labels.replica }} lacks a rank, a healthy store or a usable generation."

      - alert: KvpactRetiredGeneration
        expr: max by (replica) (kvpact_rank_generation_retired) == 1
        labels: {severity: critical}
        annotations:
          summary: "Replica {{ $labels.replica }} runs a retired generation, and caches nothing."

      - alert: KvpactPrivateGeneration
        expr: max by (replica) (kvpact_rank_generation_private) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.replica }} shares no blocks with any other."

      # Against the fleet's own last hours, since a good ratio depends on the traffic.
      - alert: KvpactPrefixHitsFell
        expr: >
          sum(rate(kvpact_rank_prefix_hits_total[10m])) / sum(rate(kvpact_rank_prefix_blocks_total[10m]))
          < 0.5 * sum(rate(kvpact_rank_prefix_hits_total[6h])) / sum(rate(kvpact_rank_prefix_blocks_total[6h]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Matches find under half as much as their mean over six hours."

      - alert: KvpactNoPrefixHits
        expr: >
          sum by (replica) (increase(kvpact_rank_prefix_hits_total{rank="0"}[15m])) == 0
          and sum by (replica) (increase(kvpact_rank_prefix_blocks_total{rank="0"}[15m])) > 10000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.replica }} asks for prefixes and finds none."

      - alert: KvpactDamagedSlices
        expr: max by (replica) (increase(kvpact_rank_blocks_total{reason="checksum"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.replica }} met damaged slices, and reported them as misses."

      - alert: KvpactExecutorRestarted
        expr: increase(kvpact_rank_executor_restarts_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The executor of rank {{ $labels.rank }} in replica {{ $labels.replica }} died."

      - alert: KvpactSlowReloads
        expr: >
          histogram_quantile(0.99, sum by (replica, le)
            (rate(kvpact_rank_operation_seconds_bucket{kind="reload"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the reloads of replica {{ $labels.replica }} take more than 1 s."

      # Capacity over write rate. The eviction age is no guide: unpromising blocks go early.
      - alert: KvpactShortRetention
        expr: sum(kvpact_node_capacity_bytes) / sum(rate(kvpact_node_received_bytes_total[5m])) < 20
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The store is written over in less than 20 s."

      - alert: KvpactShortOfCopies
        expr: sum(kvpact_node_short_blocks) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Some blocks with copies=2 have long been in one rack only."
