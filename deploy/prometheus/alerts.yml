# For one cluster, scraped as the job "kestrel". docs/monitoring.md says what to do about each alert.
groups:
  - name: kestrel-promises
    rules:
      - alert: KestrelMapsDiffer
        expr: count(count by (map) (kestrel_node_info)) > 1
        for: 1m
        labels: {severity: page, promise: exact}
        annotations:
          summary: "Nodes have {{ $value }} different maps"

      - alert: KestrelInternalErrors
        expr: |
          sum by (instance) (
            kestrel_calls_total{status="500"} > kestrel_calls_total{status="500"} offset 5m
            or kestrel_calls_total{status="500"} unless kestrel_calls_total{status="500"} offset 5m
          )
        labels: {severity: ticket, promise: exact}
        annotations:
          summary: "{{ $labels.instance }} has failed calls because of a bug or damaged data"

      - alert: KestrelNoMajority
        expr: absent(kestrel_store_counts == 1 and kestrel_store_hears_majority == 1)
        for: 20s
        labels: {severity: page, promise: durable}
        annotations:
          summary: "No majority of ingest nodes is up, so probes are refused and no snapshot is published"

      - alert: KestrelStoreLostData
        expr: max(kestrel_store_stopped) == 1
        for: 20s
        labels: {severity: page, promise: durable}
        annotations:
          summary: "The store has lost confirmed data, and waits for the node that has it or for an operator"

      - alert: KestrelStoreShortOfMembers
        expr: sum(kestrel_store_counts * kestrel_store_hears_majority) < max(kestrel_store_members)
        for: 5m
        labels: {severity: ticket, promise: durable}
        annotations:
          summary: "Only {{ $value }} ingest nodes are up"

      - alert: KestrelStoreDiskLow
        # Batches are refused at 512 MiB.
        expr: kestrel_store_free_bytes < 2 * 2^30
        for: 1m
        labels: {severity: page, promise: durable}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of disk left"

      - alert: KestrelProbesWaiting
        # Half of the promised two minutes. Ingest nodes refuse the region's batches from 65 s.
        expr: max by (region) (kestrel_region_wait_seconds and on (instance) kestrel_store_hears_majority == 1) > 60
        labels: {severity: page, promise: fresh}
        annotations:
          summary: "Probes in region {{ $labels.region }} have waited {{ $value | humanizeDuration }} for a snapshot"

      - alert: KestrelSnapshotOld
        expr: kestrel_snapshot_age_seconds > 90
        for: 20s
        labels: {severity: page, promise: fresh}
        annotations:
          summary: "The newest snapshot on {{ $labels.instance }} may lack the last 90 s of probes, or more"

      - alert: KestrelSnapshotWentBack
        expr: max(kestrel_snapshot_id) < max(max_over_time(kestrel_snapshot_id[1h]))
        for: 1m
        labels: {severity: page, promise: monotonic}
        annotations:
          summary: "No node has the newest snapshot that clients may have seen, so their calls fail"

      - alert: KestrelAnswersDegraded
        expr: max(kestrel_degraded_regions) > 0
        for: 1m
        labels: {severity: page, promise: honest}
        annotations:
          summary: "Answers in {{ $value }} regions are marked degraded"

      - alert: KestrelFeedAway
        # A place counts as starved after 75 s.
        expr: max(kestrel_starved_places and kestrel_snapshot_age_seconds < 60) > 0
        labels: {severity: page, promise: honest}
        annotations:
          summary: "The probe feed has stopped, collapsed or is late in {{ $value }} places"

      - alert: KestrelProbesLeftOut
        expr: |
          sum(rate(kestrel_probes_total{outcome="rejected"}[1m])) > 0.5 * sum(rate(kestrel_probes_total[1m])) + 0.5
            or sum(rate(kestrel_probes_total{outcome="ignored"}[1m])) > 0.95 * sum(rate(kestrel_probes_total[1m]))
        for: 20s
        labels: {severity: page, promise: honest}
        annotations:
          summary: "Most probes are rejected, or nearly all are ignored as not of cars"

      - alert: KestrelProbesUnmatched
        expr: |
          sum by (region) (rate(kestrel_probes_unmatched_total[1m]))
            > sum by (region) (rate(kestrel_probes_matched_total[1m])) + 0.5
        for: 20s
        labels: {severity: page, promise: honest}
        annotations:
          summary: "Most probes in region {{ $labels.region }} fit no road"

      - alert: KestrelBatchesFailing
        expr: |
          sum by (method) (rate(kestrel_calls_total{method=~"Kestrel/(Matrix|PushProbes)|/table/.*", status=~"5.."}[2m]))
            / sum by (method) (rate(kestrel_calls_total[2m])) > 0.01
        for: 2m
        labels: {severity: page, promise: whole}
        annotations:
          summary: "{{ $value | humanizePercentage }} of {{ $labels.method }} calls fail, each as a whole"

  - name: kestrel-service
    rules:
      - alert: KestrelRegionUnserved
        expr: kestrel_region_replicas == 0 and on (instance) kestrel_controller == 1
        for: 20s
        labels: {severity: page}
        annotations:
          summary: "No query node serves region {{ $labels.region }}"

      - alert: KestrelNodeDown
        expr: up{job="kestrel"} == 0 or kestrel_ready == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"

      - alert: KestrelNoTrafficNodeToSpare
        expr: kestrel_indispensable_traffic_nodes > 0 and on (instance) kestrel_controller == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The other traffic nodes lack the memory or the cores to take over from one that fails

      - alert: KestrelCallersFileBroken
        expr: kestrel_callers_file_broken == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps its old callers, and would not start again, as its callers file is broken"

      - alert: KestrelMapMissing
        expr: kestrel_map_held{state!="previous"} == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot get the {{ $labels.state }} map, {{ $labels.map }}"

      - alert: KestrelMapSwitchStuck
        expr: count by (map) (kestrel_map_held{state="wanted"})
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The switch to map {{ $labels.map }} is not finishing"

      - alert: KestrelShedding
        expr: |
          sum by (method) (rate(kestrel_calls_total{status="429"}[2m]))
            / sum by (method) (rate(kestrel_calls_total[2m])) > 0.01
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of {{ $labels.method }} calls are shed"

      # A refusal is quick, so the next alert does not see it.
      - alert: KestrelMatrixLost
        expr: |
          sum(rate(kestrel_calls_total{method=~"Kestrel/(Matrix|Batch)|/table/.*", status=~"429|499"}[2m]))
            / sum(rate(kestrel_calls_total{method=~"Kestrel/(Matrix|Batch)|/table/.*"}[2m])) > 0.05
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of Matrix, Batch and table calls are shed, or given up by their callers"

      - alert: KestrelStarved
        expr: rate(kestrel_starved_seconds_total[2m]) > 0.25
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} waits for a core {{ $value | humanizePercentage }} of the time"

      - alert: KestrelMatrixSlow
        expr: |
          sum(rate(kestrel_call_seconds_bucket{method=~"Kestrel/Matrix|/table/.*", le="0.3"}[2m]))
            / sum(rate(kestrel_call_seconds_count{method=~"Kestrel/Matrix|/table/.*"}[2m])) < 0.99
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of Matrix and table calls take under 300 ms"
