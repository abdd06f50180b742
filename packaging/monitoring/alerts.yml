# Prometheus alert rules for hosts scraped as job "blockpool". docs/alerts.md says what to do about each.
groups:
  # These fire within 15 s, if hosts are scraped every 2 s. The daemon has waited already, so they have no `for`.
  - name: blockpool-prompt
    interval: 2s
    rules:
      - alert: BlockpoolArrayHung
        expr: blockpool_array_trouble{kind="hung"} > 0
        labels: {severity: critical}
        annotations:
          summary: "The array doesn't answer {{ $labels.instance }}"

      - alert: BlockpoolArrayMissing
        expr: blockpool_array_trouble{kind=~"missing|failing"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has lost the array's mount, or can't reach the array"

      - alert: BlockpoolVolumeInTrouble
        expr: blockpool_volumes_in_trouble > 0
        labels: {severity: critical}
        annotations:
          summary: "Volumes hang or fail on {{ $labels.instance }}"

      - alert: BlockpoolPeerSlow
        expr: blockpool_slow_peers > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} finds another host slow"

      - alert: BlockpoolHandoverOverdue
        expr: blockpool_handover_wait_seconds >= 10
        labels: {severity: critical}
        annotations:
          summary: "Writes to {{ $labels.disk }} on {{ $labels.instance }} wait for a migration's handover"
          description: >-
            If the source has not run since it sent its memory, end it and run
            `blockpool disk handover {{$labels.disk}} --to {{$labels.token}}`. Otherwise end the destination and run
            `blockpool disk detach {{$labels.disk}} {{$labels.token}}`.

  - name: blockpool
    rules:
      - alert: BlockpoolDiskWaiting
        expr: blockpool_disks{state="waiting"} > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Disks on {{ $labels.instance }} can't be served without a missing host or the operator"

      - alert: BlockpoolDiskDamaged
        expr: blockpool_damaged_disks > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Disks on {{ $labels.instance }} have files that are damaged, missing or old"

      - alert: BlockpoolHostUnfenced
        expr: sum by (job, former_owner) (blockpool_unfenced_disks) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} plain disks can't be drained until {{ $labels.former_owner }} is fenced"

      - alert: BlockpoolRecoveryStuck
        expr: blockpool_disks{state="recovering"} > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has been taking disks over for minutes"

      - alert: BlockpoolShortOfCopies
        expr: blockpool_disks{state="short_of_copies"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Disks on {{ $labels.instance }} have fewer copies of their dirty data than configured"

      - alert: BlockpoolArrayErrors
        expr: rate(blockpool_array_errors_total[1m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} keeps failing to use the array"

      - alert: BlockpoolHostDown
        expr: up{job="blockpool"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} doesn't answer"

      - alert: BlockpoolAttachedHostGone
        expr: sum by (job, attached_host) (blockpool_stranded_attachments) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.attached_host }} is gone, and has {{ $value }} attachments"
          description: >-
            Start its daemon, or start its VMs elsewhere, or detach the disks that `blockpool status` names.

      - alert: BlockpoolEtcdUnreachable
        expr: rate(blockpool_etcd_failures_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't reach etcd, so its disks can't move or recover"

      - alert: BlockpoolLinksFailing
        expr: rate(blockpool_link_failures_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps losing its links to other hosts"

      # The age drops with each batch that is logged, so a dip must not end the alert.
      - alert: BlockpoolUnloggedDataOld
        expr: max_over_time(blockpool_oldest_unlogged_seconds[150s]) > blockpool_unlogged_limit_seconds
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} logs writes late, so a power cut would lose more than usual"

      # Hosts stop logging at up to 6%, and then make no request that could fail.
      - alert: BlockpoolArrayFull
        expr: min by (job) (blockpool_array_free_bytes / blockpool_array_size_bytes) < 0.08
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The array is full, or nearly so"

      - alert: BlockpoolArrayFillingUp
        expr: min by (job) (blockpool_array_free_bytes / blockpool_array_size_bytes) < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The array has only {{ $value | humanizePercentage }} of its room left"

      - alert: BlockpoolWritersThrottled
        expr: sum without (reason) (max_over_time(blockpool_disks_throttled[2m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Writes on {{ $labels.instance }} have outrun the array for 15 minutes"

      # A VM that is paused by its first error has no second.
      - alert: BlockpoolRequestErrors
        expr: rate(blockpool_request_errors_total[1m]) > 0 or blockpool_disks_with_failed_reads > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Clients of {{ $labels.instance }} are getting I/O errors"

      - alert: BlockpoolImageChanged
        expr: increase(blockpool_image_blocks_mismatched_total[30m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has read blocks of an image that don't match its index"

      - alert: BlockpoolIndexUnusable
        expr: increase(blockpool_index_blocks_unusable_total[30m]) > 0
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} has had to rebuild part of an image's index"

      # Only while the array is read at 10 MB/s or more: an idle cluster's hit rate means nothing.
      - alert: BlockpoolHitRateLow
        expr: |
          (sum by (job) (rate(blockpool_read_bytes_total{source="array"}[5m])) > 1e7)
          > 0.5 * sum by (job) (rate(blockpool_read_bytes_total[5m]))
        for: 30m
        labels: {severity: info}
        annotations:
          summary: "Most reads have gone to the array for half an hour"
