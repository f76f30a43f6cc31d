rule_files: [../../../packaging/alerts.yml]
tests:
  - name: a loss alerts at once with its ranges, outlasts a round without counts, and clears
    interval: 1m
    input_series:
      - {series: 'nuvola_monitor_records{instance="a", state="lost"}', values: 0 3 3 stale _ 0}
      - {series: 'nuvola_monitor_records{instance="a", state="below_saved"}', values: 0 3 3 stale _ 0}
      - {series: 'nuvola_monitor_lost_range_info{instance="a", range="7-8"}', values: _ 1 1 stale}
      - {series: 'nuvola_monitor_lost_range_info{instance="a", range="90-90"}', values: _ 1 1 stale}
      - {series: 'nuvola_monitor_lost_range_info{instance="b", range="1-1"}', values: 1x5}
    alert_rule_test:
      - {alertname: NuvolaHistoryLost, eval_time: 0m}
      - alertname: NuvolaHistoryLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: a, state: lost, severity: critical}
            exp_annotations:
              summary: "3 blocks or tiles have no copy. Republish each of the monitor's /lost-ranges with nuvola bridge --range."
              ranges: "7-8 90-90 "
      - {alertname: NuvolaHistoryLost, eval_time: 5m}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 4m
        exp_samples: [{labels: '{alertname="NuvolaHistoryLost"}', value: 1}]
  - name: each other condition has its alert, and a healthy monitor has none
    interval: 1m
    input_series:
      - {series: 'up{job="nuvola-monitor", instance="down"}', values: 0x70}
      - {series: 'nuvola_monitor_round_timestamp_seconds{instance="stalled"}', values: 0x70}
      - {series: 'nuvola_monitor_status{instance="cut-off", status="cut_off"}', values: 1x70}
      - {series: 'nuvola_monitor_reachable_bootnodes{instance="cut-off"}', values: 0x70}
      - {series: 'nuvola_monitor_bootnodes{instance="cut-off"}', values: 10x70}
      - {series: 'nuvola_monitor_status{instance="failed", status="failed"}', values: 1x70}
      - {series: 'nuvola_monitor_records{instance="short", state="below_saved"}', values: 5x70}
      - {series: 'nuvola_monitor_records{instance="short", state="lost"}', values: 0x70}
      - {series: 'nuvola_monitor_records{instance="short", state="unreadable"}', values: 1x70}
      - {series: 'nuvola_monitor_min_copies{instance="aging"}', values: 16x70}
      - {series: 'nuvola_monitor_min_copies_without_largest_subnet{instance="aging"}', values: 7x70}
      - {series: 'nuvola_monitor_until_full_seconds{instance="aging"}', values: 2500000x70}
      - {series: 'nuvola_monitor_reachable_bootnodes{instance="aging"}', values: 4x70}
      - {series: 'nuvola_monitor_bootnodes{instance="aging"}', values: 10x70}
      - {series: 'nuvola_monitor_checkpoint_age_seconds{instance="aging"}', values: 0+60x70}
      - {series: 'nuvola_monitor_lease_expiry_timestamp_seconds{instance="aging"}', values: 1728000x70}
      - {series: 'up{job="nuvola-monitor", instance="healthy"}', values: 1x70}
      - {series: 'nuvola_monitor_round_timestamp_seconds{instance="healthy"}', values: 0+60x70}
      - {series: 'nuvola_monitor_status{instance="healthy", status="cut_off"}', values: 0x68 1 0}
      - {series: 'nuvola_monitor_records{instance="healthy", state="below_saved"}', values: 0x69 9}
      - {series: 'nuvola_monitor_records{instance="healthy", state="lost"}', values: 0x70}
      - {series: 'nuvola_monitor_min_copies{instance="healthy"}', values: 16x70}
      - {series: 'nuvola_monitor_min_copies_without_largest_subnet{instance="healthy"}', values: 14x70}
      - {series: 'nuvola_monitor_until_full_seconds{instance="healthy"}', values: 2600000x70}
      - {series: 'nuvola_monitor_checkpoint_age_seconds{instance="healthy"}', values: 12x70}
      - {series: 'nuvola_monitor_lease_expiry_timestamp_seconds{instance="healthy"}', values: 1740000x70}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="NuvolaMonitorDown", instance="down"}', value: 1}
          - {labels: '{alertname="NuvolaMonitorStalled", instance="stalled"}', value: 1}
          - {labels: '{alertname="NuvolaMonitorCutOff", instance="cut-off"}', value: 1}
          - {labels: '{alertname="NuvolaMonitorRoundsFail", instance="failed"}', value: 1}
          - {labels: '{alertname="NuvolaHistoryBelowSaved", instance="short"}', value: 1}
          - {labels: '{alertname="NuvolaHistoryUnchecked", instance="short"}', value: 1}
          - {labels: '{alertname="NuvolaHistoryDependsOnSubnet", instance="aging"}', value: 1}
          - {labels: '{alertname="NuvolaMeshFilling", instance="aging"}', value: 1}
          - {labels: '{alertname="NuvolaBootnodesUnreachable", instance="aging"}', value: 1}
          - {labels: '{alertname="NuvolaMeshCheckpointStale", instance="aging"}', value: 1}
          - {labels: '{alertname="NuvolaLeaseRenewalDue", instance="aging"}', value: 1}
