# For `promtool test rules`. Each alert keeps quiet through a passing trouble, and fires on a lasting one.
rule_files: [alerts.yml]
evaluation_interval: 2s

tests:
  # A trouble begins at 0 s, and the daemon reports it at 11 s at the latest. The next scrape is at 12 s.
  - interval: 2s
    input_series:
      - {series: 'blockpool_array_trouble{job="blockpool", instance="a", kind="hung"}', values: 0x5 1x9}
    alert_rule_test:
      - {alertname: BlockpoolArrayHung, eval_time: 10s, exp_alerts: []}
      - alertname: BlockpoolArrayHung
        eval_time: 14s
        exp_alerts:
          - exp_labels: {severity: critical, job: blockpool, instance: a, kind: hung}
            exp_annotations: {summary: "The array doesn't answer a"}

  - interval: 2s
    input_series:
      - {series: 'blockpool_array_trouble{job="blockpool", instance="a", kind="missing"}', values: 0x5 1x9}
    alert_rule_test:
      - {alertname: BlockpoolArrayMissing, eval_time: 10s, exp_alerts: []}
      - alertname: BlockpoolArrayMissing
        eval_time: 14s
        exp_alerts:
          - exp_labels: {severity: critical, job: blockpool, instance: a, kind: missing}
            exp_annotations: {summary: "a has lost the array's mount, or can't reach the array"}

  - interval: 2s
    input_series:
      - {series: 'blockpool_volumes_in_trouble{job="blockpool", instance="a", kind="hung"}', values: 0x5 1x9}
    alert_rule_test:
      - {alertname: BlockpoolVolumeInTrouble, eval_time: 10s, exp_alerts: []}
      - alertname: BlockpoolVolumeInTrouble
        eval_time: 14s
        exp_alerts:
          - exp_labels: {severity: critical, job: blockpool, instance: a, kind: hung}
            exp_annotations: {summary: "Volumes hang or fail on a"}

  - interval: 2s
    input_series:
      - {series: 'blockpool_slow_peers{job="blockpool", instance="a"}', values: 0x5 1x9}
    alert_rule_test:
      - {alertname: BlockpoolPeerSlow, eval_time: 10s, exp_alerts: []}
      - alertname: BlockpoolPeerSlow
        eval_time: 14s
        exp_alerts:
          - exp_labels: {severity: warning, job: blockpool, instance: a}
            exp_annotations: {summary: "a finds another host slow"}

  # The handover of vm2 comes in time.
  - interval: 2s
    input_series:
      - {series: 'blockpool_handover_wait_seconds{job="blockpool", instance="a", disk="vm1", token="00c0ffee00c0ffee"}', values: 0+2x9}
      - {series: 'blockpool_handover_wait_seconds{job="blockpool", instance="a", disk="vm2", token="0123456789abcdef"}', values: 0+2x4 stale}
    alert_rule_test:
      - {alertname: BlockpoolHandoverOverdue, eval_time: 8s, exp_alerts: []}
      - alertname: BlockpoolHandoverOverdue
        eval_time: 10s
        exp_alerts:
          - exp_labels: {severity: critical, job: blockpool, instance: a, disk: vm1, token: 00c0ffee00c0ffee}
            exp_annotations:
              summary: "Writes to vm1 on a wait for a migration's handover"
              description: >-
                If the source has not run since it sent its memory, end it and run
                `blockpool disk handover vm1 --to 00c0ffee00c0ffee`. Otherwise end the destination and run
                `blockpool disk detach vm1 00c0ffee00c0ffee`.

  # Two cells report their shares of c. The daemon of d only restarts.
  - interval: 1m
    input_series:
      - {series: 'blockpool_stranded_attachments{job="blockpool", instance="a", attached_host="c"}', values: 1x5}
      - {series: 'blockpool_stranded_attachments{job="blockpool", instance="b", attached_host="c"}', values: 2x5}
      - {series: 'blockpool_stranded_attachments{job="blockpool", instance="a", attached_host="d"}', values: 5 stale}
    alert_rule_test:
      - {alertname: BlockpoolAttachedHostGone, eval_time: 1m, exp_alerts: []}
      - alertname: BlockpoolAttachedHostGone
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, job: blockpool, attached_host: c}
            exp_annotations:
              summary: "c is gone, and has 3 attachments"
              description: Start its daemon, or start its VMs elsewhere, or detach the disks that `blockpool status` names.

  - interval: 1m
    input_series:
      - {series: 'blockpool_disks{job="blockpool", instance="a", state="waiting"}', values: 0 0 1x9}
    alert_rule_test:
      - {alertname: BlockpoolDiskWaiting, eval_time: 2m, exp_alerts: []}
      - alertname: BlockpoolDiskWaiting
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, job: blockpool, instance: a, state: waiting}
            exp_annotations: {summary: "Disks on a can't be served without a missing host or the operator"}

  # d is fenced at once.
  - interval: 1m
    input_series:
      - {series: 'blockpool_unfenced_disks{job="blockpool", instance="a", former_owner="c"}', values: 2x5}
      - {series: 'blockpool_unfenced_disks{job="blockpool", instance="b", former_owner="c"}', values: 3x5}
      - {series: 'blockpool_unfenced_disks{job="blockpool", instance="a", former_owner="d"}', values: 5 stale}
    alert_rule_test:
      - {alertname: BlockpoolHostUnfenced, eval_time: 0m, exp_alerts: []}
      - alertname: BlockpoolHostUnfenced
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, job: blockpool, former_owner: c}
            exp_annotations: {summary: "5 plain disks can't be drained until c is fenced"}

  - interval: 1m
    input_series:
      - {series: 'blockpool_disks{job="blockpool", instance="a", state="recovering"}', values: 1 0 1x9}
    alert_rule_test:
      - {alertname: BlockpoolRecoveryStuck, eval_time: 3m, exp_alerts: []}
      - alertname: BlockpoolRecoveryStuck
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, job: blockpool, instance: a, state: recovering}
            exp_annotations: {summary: "a has been taking disks over for minutes"}

  - interval: 1m
    input_series:
      - {series: 'blockpool_disks{job="blockpool", instance="a", state="short_of_copies"}', values: 1 0 1x9}
    alert_rule_test:
      - {alertname: BlockpoolShortOfCopies, eval_time: 2m, exp_alerts: []}
      - alertname: BlockpoolShortOfCopies
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, job: blockpool, instance: a, state: short_of_copies}
            exp_annotations: {summary: "Disks on a have fewer copies of their dirty data than configured"}

  - interval: 30s
    input_series:
      - {series: 'blockpool_array_errors_total{job="blockpool", instance="a"}', values: 0 0 5x8 6+1x30}
    alert_rule_test:
      - {alertname: BlockpoolArrayErrors, eval_time: 5m, exp_alerts: []}
      - alertname: BlockpoolArrayErrors
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, job: blockpool, instance: a}
            exp_annotations: {summary: "a keeps failing to use the array"}

  - interval: 1m
    input_series:
      - {series: 'up{job="blockpool", instance="a"}', values: 0 1 0x9}
    alert_rule_test:
      - {alertname: BlockpoolHostDown, eval_time: 2m, exp_alerts: []}
      - alertname: BlockpoolHostDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, job: blockpool, instance: a}
            exp_annotations: {summary: "a doesn't answer"}

  - interval: 30s
    input_series:
      - {series: 'blockpool_etcd_failures_total{job="blockpool", instance="a"}', values: 0 0 5x8 6+1x30}
    alert_rule_test:
      - {alertname: BlockpoolEtcdUnreachable, eval_time: 5m, exp_alerts: []}
      - alertname: BlockpoolEtcdUnreachable
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, job: blockpool, instance: a}
            exp_annotations: {summary: "a can't reach etcd, so its disks can't move or recover"}

  - interval: 30s
    input_series:
      - {series: 'blockpool_link_failures_total{job="blockpool", instance="a"}', values: 0 0 5x8 6+1x30}
    alert_rule_test:
      - {alertname: BlockpoolLinksFailing, eval_time: 9m, exp_alerts: []}
      - alertname: BlockpoolLinksFailing
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, job: blockpool, instance: a}
            exp_annotations: {summary: "a keeps losing its links to other hosts"}

  - interval: 1m
    input_series:
      - {series: 'blockpool_array_free_bytes{job="blockpool", instance="a"}', values: 50 10 50 10x9}
      - {series: 'blockpool_array_size_bytes{job="blockpool", instance="a"}', values: 100x12}
    alert_rule_test:
      - {alertname: BlockpoolArrayFillingUp, eval_time: 7m, exp_alerts: []}
      - alertname: BlockpoolArrayFillingUp
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, job: blockpool}
            exp_annotations: {summary: "The array has only 10% of its room left"}
      - {alertname: BlockpoolArrayFull, eval_time: 9m, exp_alerts: []}

  - interval: 1m
    input_series:
      - {series: 'blockpool_array_free_bytes{job="blockpool", instance="a"}', values: 50 6x9}
      - {series: 'blockpool_array_size_bytes{job="blockpool", instance="a"}', values: 100x10}
    alert_rule_test:
      - alertname: BlockpoolArrayFull
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, job: blockpool}
            exp_annotations: {summary: "The array is full, or nearly so"}

  - interval: 1m
    input_series:
      - {series: 'blockpool_oldest_unlogged_seconds{job="blockpool", instance="a"}', values: 4 45 5 5 5 45x9}
      - {series: 'blockpool_oldest_unlogged_seconds{job="blockpool", instance="b"}', values: 4 4 4 4 4 12 9 12 9 12}
      - {series: 'blockpool_oldest_unlogged_seconds{job="blockpool", instance="c"}', values: 45x12}
      - {series: 'blockpool_unlogged_limit_seconds{job="blockpool", instance="a"}', values: 10x12}
      - {series: 'blockpool_unlogged_limit_seconds{job="blockpool", instance="b"}', values: 10x12}
      - {series: 'blockpool_unlogged_limit_seconds{job="blockpool", instance="c"}', values: 65x12}
    alert_rule_test:
      - {alertname: BlockpoolUnloggedDataOld, eval_time: 4m, exp_alerts: []}
      - alertname: BlockpoolUnloggedDataOld
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, job: blockpool, instance: a}
            exp_annotations: {summary: "a logs writes late, so a power cut would lose more than usual"}
          - exp_labels: {severity: warning, job: blockpool, instance: b}
            exp_annotations: {summary: "b logs writes late, so a power cut would lose more than usual"}

  - interval: 1m
    input_series:
      - {series: 'blockpool_damaged_disks{job="blockpool", instance="a"}', values: 0 0 1x9}
    alert_rule_test:
      - {alertname: BlockpoolDiskDamaged, eval_time: 2m, exp_alerts: []}
      - alertname: BlockpoolDiskDamaged
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, job: blockpool, instance: a}
            exp_annotations: {summary: "Disks on a have files that are damaged, missing or old"}

  - interval: 1m
    input_series:
      - {series: 'blockpool_disks_throttled{job="blockpool", instance="a", reason="buffers"}', values: 3x9 0 0 3x30}
      - {series: 'blockpool_disks_throttled{job="blockpool", instance="b", reason="buffers"}', values: 1x6 0 1x6 0 1x4 0x9}
    alert_rule_test:
      - alertname: BlockpoolWritersThrottled
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: blockpool, instance: b}
            exp_annotations: {summary: "Writes on b have outrun the array for 15 minutes"}
      - {alertname: BlockpoolWritersThrottled, eval_time: 26m, exp_alerts: []}
      - alertname: BlockpoolWritersThrottled
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: warning, job: blockpool, instance: a}
            exp_annotations: {summary: "Writes on a have outrun the array for 15 minutes"}

  - interval: 30s
    input_series:
      - {series: 'blockpool_request_errors_total{job="blockpool", instance="a"}', values: 0 0 5x8 6+1x30}
    alert_rule_test:
      - {alertname: BlockpoolRequestErrors, eval_time: 5m, exp_alerts: []}
      - alertname: BlockpoolRequestErrors
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, job: blockpool, instance: a}
            exp_annotations: {summary: "Clients of a are getting I/O errors"}

  - interval: 30s
    input_series:
      - {series: 'blockpool_request_errors_total{job="blockpool", instance="a"}', values: 0 0 1x30}
      - {series: 'blockpool_disks_with_failed_reads{job="blockpool", instance="a"}', values: 0 0 1x19 0x10}
    alert_rule_test:
      - alertname: BlockpoolRequestErrors
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, job: blockpool, instance: a}
            exp_annotations: {summary: "Clients of a are getting I/O errors"}
      - {alertname: BlockpoolRequestErrors, eval_time: 13m, exp_alerts: []}

  - interval: 1m
    input_series:
      - {series: 'blockpool_image_blocks_mismatched_total{job="blockpool", instance="a"}', values: 0x5 1x60}
      - {series: 'blockpool_index_blocks_unusable_total{job="blockpool", instance="a"}', values: 0x5 1x60}
    alert_rule_test:
      - {alertname: BlockpoolImageChanged, eval_time: 5m, exp_alerts: []}
      - {alertname: BlockpoolIndexUnusable, eval_time: 50m, exp_alerts: []}
      - alertname: BlockpoolImageChanged
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, job: blockpool, instance: a}
            exp_annotations: {summary: "a has read blocks of an image that don't match its index"}
      - alertname: BlockpoolIndexUnusable
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: info, job: blockpool, instance: a}
            exp_annotations: {summary: "a has had to rebuild part of an image's index"}

  # 40 minutes of mostly hits, then misses alone. The idle cluster only ever misses.
  - interval: 1m
    input_series:
      - {series: 'blockpool_read_bytes_total{job="blockpool", source="array"}', values: 0+1000000000x90}
      - {series: 'blockpool_read_bytes_total{job="blockpool", source="local"}', values: 0+2000000000x40 80000000000x50}
      - {series: 'blockpool_read_bytes_total{job="idle", source="array"}', values: 0+4096x90}
    alert_rule_test:
      - {alertname: BlockpoolHitRateLow, eval_time: 60m, exp_alerts: []}
      - alertname: BlockpoolHitRateLow
        eval_time: 80m
        exp_alerts:
          - exp_labels: {severity: info, job: blockpool}
            exp_annotations: {summary: "Most reads have gone to the array for half an hour"}
