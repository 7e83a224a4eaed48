# promtool test rules deploy/alerts.test.yml
# Each case has a series that must fire and one that must not.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: a dead node and a stuck one, but not a restart
    interval: 30s
    input_series:
      - {series: 'up{job="kvpact-node", instance="dead"}', values: 1 0x5}
      - {series: 'up{job="kvpact-node", instance="restarted"}', values: 1 1 1 1 0 0 1}
      - {series: 'kvpact_node_serving{job="kvpact-node", instance="stuck"}', values: 1 0x5}
    alert_rule_test:
      - {alertname: KvpactNodeDown, eval_time: 1m}
      - alertname: KvpactNodeDown
        eval_time: 2m30s
        exp_alerts:
          - exp_labels: {severity: critical, job: kvpact-node, instance: dead}
            exp_annotations: {summary: "Store node dead is down, stuck or not yet serving."}
          - exp_labels: {severity: critical, job: kvpact-node, instance: stuck}
            exp_annotations: {summary: "Store node stuck is down, stuck or not yet serving."}

  - name: a node that has lost etcd, but not while etcd restarts
    interval: 1m
    input_series:
      - {series: 'kvpact_node_isolated{instance="cut"}', values: 0 1x7}
      - {series: 'kvpact_node_isolated{instance="brief"}', values: 0 0 0 0 0 1 1 1}
    alert_rule_test:
      - alertname: KvpactNodeIsolated
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, instance: cut}
            exp_annotations: {summary: "Store node cut serves, but cannot reach etcd."}

  - name: a sick drive, but not one that is being indexed
    interval: 1m
    input_series:
      - {series: 'kvpact_node_drives{instance="sick"}', values: 8x7}
      - {series: 'kvpact_node_drives_well{instance="sick"}', values: 8 7x6}
      - {series: 'kvpact_node_drives{instance="restarted"}', values: 8x7}
      - {series: 'kvpact_node_drives_well{instance="restarted"}', values: 8x6 0}
    alert_rule_test:
      - alertname: KvpactDriveSick
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, instance: sick}
            exp_annotations: {summary: "A drive of store node sick is full, hangs or fails."}

  - name: a node that flaps, counted once a replica, but not one that healed
    interval: 15s
    input_series:
      - series: 'kvpact_rank_node_share{replica="a", rank="0", node="flaps"}'
        values: 0 stale 0.5 0 stale 0 stale 0 0.1 stale 0 stale 0 0 stale 0 0
      - series: 'kvpact_rank_node_share{replica="a", rank="1", node="flaps"}'
        values: 0 stale 0.5 0 stale 0 stale 0 0.1 stale 0 stale 0 0 stale 0 0
      - {series: 'kvpact_rank_node_share{replica="a", rank="0", node="healed"}', values: 0 0.5 stale}
    alert_rule_test:
      - alertname: KvpactNodeAvoided
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, node: flaps}
            exp_annotations: {summary: "Replicas that hold back from store node flaps: 1."}

  - name: no alert begins after a node has healed
    interval: 15s
    input_series:
      - {series: 'kvpact_rank_node_share{replica="a", rank="0", node="n"}', values: 0x10 stale}
    alert_rule_test:
      - {alertname: KvpactNodeAvoided, eval_time: 3m}
      - {alertname: KvpactNodeAvoided, eval_time: 3m30s}

  - name: a replica that stays incomplete, but not one that formed again
    interval: 1m
    input_series:
      - {series: 'kvpact_rank_ready{replica="a", rank="0"}', values: 1 0 0 0}
      - {series: 'kvpact_rank_ready{replica="a", rank="1"}', values: 1 0 0 0}
      - {series: 'kvpact_rank_ready{replica="b", rank="0"}', values: 1 0 1 0}
    alert_rule_test:
      - alertname: KvpactReplicaRefusesWork
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, replica: a}
            exp_annotations: {summary: "Replica a lacks a rank, a healthy store or a usable generation."}

  - name: one damaged slice and one restart, until they are old
    interval: 1m
    input_series:
      - {series: 'kvpact_rank_blocks_total{replica="a", reason="checksum"}', values: 0 0 1x20}
      - {series: 'kvpact_rank_blocks_total{replica="b", reason="absent"}', values: 0+50x22}
      - {series: 'kvpact_rank_executor_restarts_total{replica="a", rank="0"}', values: 2x22}
      - {series: 'kvpact_rank_executor_restarts_total{replica="a", rank="1"}', values: 0 0 1x20}
    alert_rule_test:
      - alertname: KvpactDamagedSlices
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, replica: a}
            exp_annotations: {summary: "Replica a met damaged slices, and reported them as misses."}
      - alertname: KvpactExecutorRestarted
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, replica: a, rank: "1"}
            exp_annotations: {summary: "The executor of rank 1 in replica a died."}
      - {alertname: KvpactDamagedSlices, eval_time: 15m}
      - {alertname: KvpactExecutorRestarted, eval_time: 15m}

  - name: each count of damage on a node, until it is old
    interval: 1m
    input_series:
      - {series: 'kvpact_node_disk_damaged_blocks_total{instance="a"}', values: 0 0 1x20}
      - {series: 'kvpact_node_disk_errors_total{instance="b"}', values: 0 0 1x20}
      - {series: 'kvpact_node_disk_errors_total{instance="c"}', values: 2x22}
      - {series: 'kvpact_node_wrong_tags_total{instance="c"}', values: 0 0 1x20}
    alert_rule_test:
      - alertname: KvpactDriveErrors
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "A drive of store node a had an error or a damaged block."}
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "A drive of store node b had an error or a damaged block."}
      - alertname: KvpactChangedFrames
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: c}
            exp_annotations: {summary: "Slices were changed on their way to store node c."}
      - {alertname: KvpactDriveErrors, eval_time: 15m}
      - {alertname: KvpactChangedFrames, eval_time: 15m}

  - name: 5% of reloads slow, but not 0.5%
    interval: 1m
    input_series:
      - {series: 'kvpact_rank_operation_seconds_bucket{replica="a", kind="reload", le="1.0"}', values: 0+950x15}
      - {series: 'kvpact_rank_operation_seconds_bucket{replica="a", kind="reload", le="2.5"}', values: 0+1000x15}
      - {series: 'kvpact_rank_operation_seconds_bucket{replica="a", kind="reload", le="+Inf"}', values: 0+1000x15}
      - {series: 'kvpact_rank_operation_seconds_bucket{replica="b", kind="reload", le="1.0"}', values: 0+995x15}
      - {series: 'kvpact_rank_operation_seconds_bucket{replica="b", kind="reload", le="2.5"}', values: 0+1000x15}
      - {series: 'kvpact_rank_operation_seconds_bucket{replica="b", kind="reload", le="+Inf"}', values: 0+1000x15}
    alert_rule_test:
      - alertname: KvpactSlowReloads
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, replica: a}
            exp_annotations: {summary: "Over 1% of the reloads of replica a take more than 1 s."}

  - name: a store that is idle, and then written over every 10 s
    interval: 1m
    input_series:
      - {series: kvpact_node_capacity_bytes, values: 1000x40}
      - {series: kvpact_node_received_bytes_total, values: 0x19 0+6000x20}
    alert_rule_test:
      - {alertname: KvpactShortRetention, eval_time: 19m}
      - alertname: KvpactShortRetention
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The store is written over in less than 20 s."}

  - name: a retired generation and a lasting private one, but not a short private spell
    interval: 1m
    input_series:
      - {series: 'kvpact_rank_generation_retired{replica="a", rank="0"}', values: 0x15}
      - {series: 'kvpact_rank_generation_retired{replica="b", rank="1"}', values: 0 1x14}
      - {series: 'kvpact_rank_generation_private{replica="a", rank="0"}', values: 1x15}
      - {series: 'kvpact_rank_generation_private{replica="b", rank="0"}', values: 0x9 1x5}
    alert_rule_test:
      - alertname: KvpactRetiredGeneration
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, replica: b}
            exp_annotations: {summary: "Replica b runs a retired generation, and caches nothing."}
      - alertname: KvpactPrivateGeneration
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, replica: a}
            exp_annotations: {summary: "Replica a shares no blocks with any other."}

  - name: prefix hits that are steady and then stop, but not an idle replica
    interval: 1m
    input_series:
      - {series: 'kvpact_rank_prefix_blocks_total{replica="a", rank="0"}', values: 0+1000x150}
      - {series: 'kvpact_rank_prefix_hits_total{replica="a", rank="0"}', values: 0+400x120 48000x29}
      - {series: 'kvpact_rank_prefix_blocks_total{replica="idle", rank="0"}', values: 0x150}
      - {series: 'kvpact_rank_prefix_hits_total{replica="idle", rank="0"}', values: 0x150}
    alert_rule_test:
      - {alertname: KvpactPrefixHitsFell, eval_time: 120m}
      - {alertname: KvpactNoPrefixHits, eval_time: 120m}
      - alertname: KvpactPrefixHitsFell
        eval_time: 145m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Matches find under half as much as their mean over six hours."}
      - alertname: KvpactNoPrefixHits
        eval_time: 145m
        exp_alerts:
          - exp_labels: {severity: warning, replica: a}
            exp_annotations: {summary: "Replica a asks for prefixes and finds none."}

  - name: a node that keeps stalling until it heals, but not one that paused once
    interval: 1m
    input_series:
      - {series: 'kvpact_node_stalled_seconds_total{instance="throttled"}', values: 0+50x10 500x10}
      - {series: 'kvpact_node_stalled_seconds_total{instance="paused"}', values: 0x4 60x15}
      - {series: 'kvpact_node_stalled_seconds_total{instance="well"}', values: 0+1x20}
    alert_rule_test:
      - alertname: KvpactNodeSlow
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: throttled}
            exp_annotations: {summary: "Store node throttled cannot answer for over 10% of the time."}
      - {alertname: KvpactNodeSlow, eval_time: 13m}

  - name: a link that keeps shedding until the load falls, but not one burst
    interval: 1m
    input_series:
      - {series: 'kvpact_node_shed_jobs_total{instance="a", direction="in"}', values: 0+9x10 90x10}
      - {series: 'kvpact_node_shed_jobs_total{instance="a", direction="out"}', values: 0x4 900x15}
    alert_rule_test:
      - alertname: KvpactNodeOverloaded
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, direction: in}
            exp_annotations: {summary: "Store node a sheds work: its inbound link is full."}
      - {alertname: KvpactNodeOverloaded, eval_time: 13m}

  - name: second copies that are not made again, but not a repair that takes a while
    interval: 1m
    input_series:
      - {series: 'kvpact_node_short_blocks{instance="a"}', values: 9x20 0x5 9x40}
    alert_rule_test:
      - {alertname: KvpactShortOfCopies, eval_time: 40m}
      - alertname: KvpactShortOfCopies
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Some blocks with copies=2 have long been in one rack only."}
