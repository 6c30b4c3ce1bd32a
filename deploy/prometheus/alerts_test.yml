# promtool test rules deploy/prometheus/alerts_test.yml
#
# In each story all is well for five minutes, and then something goes wrong.
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: a node comes back with another map, and a bug strikes once
    interval: 1m
    input_series:
      - {series: 'kestrel_node_info{instance="a", map="old"}', values: 1x20}
      - {series: 'kestrel_node_info{instance="b", map="old"}', values: 1x5 stale}
      - {series: 'kestrel_node_info{instance="b", map="new"}', values: _x6 1x14}
      - {series: 'kestrel_calls_total{instance="a", status="500"}', values: _x6 1x14}
    promql_expr_test:
      - {eval_time: 5m, expr: &firing 'count by (alertname) (ALERTS{alertstate="firing", alertname!="KestrelNoMajority"})'}
      - eval_time: 9m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KestrelMapsDiffer"}', value: 1}
          - {labels: '{alertname="KestrelInternalErrors"}', value: 1}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="KestrelMapsDiffer"}', value: 1}]

  - name: a node has no room for a staged map, and the switch to it never ends
    interval: 1m
    input_series:
      - {series: 'kestrel_map_held{instance="a", state="previous", map="old"}', values: 0x25}
      - {series: 'kestrel_map_held{instance="a", state="staged", map="new"}', values: _x6 0x19}
      - {series: 'kestrel_map_held{instance="b", state="wanted", map="new"}', values: _x10 1x15}
    promql_expr_test:
      - {eval_time: 15m, expr: *firing}
      - eval_time: 17m
        expr: *firing
        exp_samples: [{labels: '{alertname="KestrelMapMissing"}', value: 1}]
      - eval_time: 21m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KestrelMapMissing"}', value: 1}
          - {labels: '{alertname="KestrelMapSwitchStuck"}', value: 1}

  - name: a node starts from an old disk, and later the one with the data is back
    interval: 1m
    input_series:
      - {series: 'kestrel_store_stopped{instance="a"}', values: 0x5 1x4 0x5}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 7m
        expr: *firing
        exp_samples: [{labels: '{alertname="KestrelStoreLostData"}', value: 1}]
      - {eval_time: 12m, expr: *firing}

  - name: one ingest node of three fills its disk and dies, and later a second dies
    interval: 1m
    input_series:
      - {series: 'kestrel_store_members{instance="a"}', values: 3x20}
      - {series: 'kestrel_store_counts{instance="a"}', values: 1x20}
      - {series: 'kestrel_store_counts{instance="b"}', values: 1x15 stale}
      - {series: 'kestrel_store_counts{instance="c"}', values: 1x8 stale}
      - {series: 'kestrel_store_hears_majority{instance="a"}', values: 1x15 0x4}
      - {series: 'kestrel_store_hears_majority{instance="b"}', values: 1x15 stale}
      - {series: 'kestrel_store_hears_majority{instance="c"}', values: 1x8 stale}
      - {series: 'kestrel_store_free_bytes{instance="c"}', values: 9000000000x5 1000000000x2 stale}
      - {series: 'up{job="kestrel", instance="c"}', values: 1x8 0x11}
    promql_expr_test:
      - {eval_time: 5m, expr: &all 'count by (alertname) (ALERTS{alertstate="firing"})'}
      - eval_time: 8m
        expr: *all
        exp_samples: [{labels: '{alertname="KestrelStoreDiskLow"}', value: 1}]
      - eval_time: 15m
        expr: *all
        exp_samples:
          - {labels: '{alertname="KestrelNodeDown"}', value: 1}
          - {labels: '{alertname="KestrelStoreShortOfMembers"}', value: 1}
    alert_rule_test:
      - eval_time: 17m
        alertname: KestrelNoMajority
        exp_alerts:
          - exp_labels: {severity: page, promise: durable}
            exp_annotations:
              summary: No majority of ingest nodes is up, so probes are refused and no snapshot is published

  - name: the traffic nodes fill up
    interval: 1m
    input_series:
      - {series: 'kestrel_controller{instance="a"}', values: 1x20}
      - {series: 'kestrel_indispensable_traffic_nodes{instance="a"}', values: 0x5 3x14}
    promql_expr_test:
      - {eval_time: 15m, expr: *firing}
      - eval_time: 17m
        expr: *firing
        exp_samples: [{labels: '{alertname="KestrelNoTrafficNodeToSpare"}', value: 1}]

  - name: a region stalls
    interval: 1m
    input_series:
      - {series: 'kestrel_store_hears_majority{instance="a"}', values: 1x20}
      - {series: 'kestrel_region_wait_seconds{instance="a", region="1"}', values: 4x20}
      - {series: 'kestrel_region_wait_seconds{instance="a", region="2"}', values: 4x5 64+60x14}
      - {series: 'kestrel_snapshot_age_seconds{instance="q"}', values: 6x5 66+60x14}
      - {series: 'kestrel_degraded_regions{instance="q"}', values: 0x14 1x5}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 6m
        expr: *firing
        exp_samples: [{labels: '{alertname="KestrelProbesWaiting"}', value: 1}]
      - eval_time: 17m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KestrelProbesWaiting"}', value: 1}
          - {labels: '{alertname="KestrelSnapshotOld"}', value: 1}
          - {labels: '{alertname="KestrelAnswersDegraded"}', value: 1}

  - name: one town's feed stops, another's positions are garbled, and most clocks go wrong
    interval: 10s
    input_series:
      - {series: 'kestrel_snapshot_age_seconds{instance="a"}', values: 5x60}
      - {series: 'kestrel_starved_places{instance="a"}', values: 0x38 12x21}
      - {series: 'kestrel_probes_matched_total{region="1"}', values: 0+1000x30 30100+100x29}
      - {series: 'kestrel_probes_unmatched_total{region="1"}', values: 0+10x30 1200+900x29}
      - {series: 'kestrel_probes_total{outcome="accepted"}', values: 0+1000x30 30100+100x29}
      - {series: 'kestrel_probes_total{outcome="ignored"}', values: 0+2000x30 60100+100x29}
      - {series: 'kestrel_probes_total{outcome="rejected"}', values: 0+10x30 3100+2800x29}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 6m50s
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KestrelFeedAway"}', value: 1}
          - {labels: '{alertname="KestrelProbesLeftOut"}', value: 1}
          - {labels: '{alertname="KestrelProbesUnmatched"}', value: 1}

  - name: one node lags, which is harmless, and then all go back
    interval: 1m
    input_series:
      - {series: 'kestrel_snapshot_id{instance="a"}', values: 100+10x5 20+10x5}
      - {series: 'kestrel_snapshot_id{instance="b"}', values: 100 100 90 90 90 90 20+10x5}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 8m
        expr: *firing
        exp_samples: [{labels: '{alertname="KestrelSnapshotWentBack"}', value: 1}]

  - name: query nodes are lost, and the rest are overloaded
    interval: 1m
    input_series:
      - {series: 'kestrel_calls_total{method="Kestrel/Matrix", status="200"}', values: 0+1000x15}
      - {series: 'kestrel_calls_total{method="Kestrel/Matrix", status="400"}', values: 0+100x15}
      - {series: 'kestrel_calls_total{method="Kestrel/Matrix", status="429"}', values: 0x5 100+100x9}
      - {series: 'kestrel_calls_total{method="Kestrel/Matrix", status="503"}', values: 0+1x5 100+100x9}
      - {series: 'kestrel_call_seconds_count{method="Kestrel/Matrix"}', values: 0+1000x15}
      - {series: 'kestrel_call_seconds_bucket{method="Kestrel/Matrix", le="0.3"}', values: 0+1000x5 5900+900x9}
      - {series: 'kestrel_controller{instance="a"}', values: 1x15}
      - {series: 'kestrel_controller{instance="cut-off"}', values: 0x15}
      - {series: 'kestrel_region_replicas{instance="a", region="1"}', values: 3x5 0x9}
      - {series: 'kestrel_region_replicas{instance="cut-off", region="1"}', values: 0x15}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 10m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KestrelBatchesFailing"}', value: 1}
          - {labels: '{alertname="KestrelShedding"}', value: 1}
          - {labels: '{alertname="KestrelMatrixLost"}', value: 1}
          - {labels: '{alertname="KestrelMatrixSlow"}', value: 1}
          - {labels: '{alertname="KestrelRegionUnserved"}', value: 1}

  - name: a callers file is saved with a mistake
    interval: 1m
    input_series:
      - {series: 'kestrel_callers_file_broken{instance="a"}', values: 0x5 1x9}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 10m
        expr: *firing
        exp_samples: [{labels: '{alertname="KestrelCallersFileBroken"}', value: 1}]

  - name: a node loses its core to its neighbours, and its callers give up
    interval: 1m
    input_series:
      - {series: 'kestrel_calls_total{method="Kestrel/Matrix", status="200"}', values: 0+1000x15}
      - {series: 'kestrel_calls_total{method="Kestrel/Matrix", status="499"}', values: 0+5x5 500+500x9}
      - {series: 'kestrel_starved_seconds_total{instance="a"}', values: 0+1x5 60+54x9}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 10m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KestrelMatrixLost"}', value: 1}
          - {labels: '{alertname="KestrelStarved"}', value: 1}

  - name: all callers use OSRM's table, and its calls fail or come late
    interval: 1m
    input_series:
      - {series: 'kestrel_calls_total{method="/table/*", status="200"}', values: 0+1000x15}
      - {series: 'kestrel_calls_total{method="/table/*", status="504"}', values: 0x5 100+100x9}
      - {series: 'kestrel_call_seconds_count{method="/table/*"}', values: 0+1000x15}
      - {series: 'kestrel_call_seconds_bucket{method="/table/*", le="0.3"}', values: 0+1000x5 5900+900x9}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 10m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KestrelBatchesFailing"}', value: 1}
          - {labels: '{alertname="KestrelMatrixSlow"}', value: 1}
