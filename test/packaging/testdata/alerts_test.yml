rule_files: [../../../packaging/alerts.yml]
tests:
  - name: dead processes alert, by job name or by their earlier metrics
    interval: 1m
    input_series:
      - {series: 'up{job="nuvola-node", instance="never-started"}', values: 0+0x60}
      - {series: 'up{job="nuvola-node", instance="restarted"}', values: 1+0x57 0 0 0}
      - {series: 'up{job="nuvola-signer", instance="alive"}', values: 1+0x60}
      - {series: 'up{job="mesh", instance="another-program"}', values: 1 0+0x59}
      - {series: 'up{job="mesh", instance="node"}', values: 1 0+0x59}
      - {series: 'up{job="mesh", instance="bridge"}', values: 1 0+0x59}
      - {series: 'up{job="mesh", instance="signer"}', values: 1 0+0x59}
      - {series: 'nuvola_ready{job="mesh", instance="node"}', values: 1 stale}
      - {series: 'nuvola_bridge_cursor{job="mesh", instance="bridge"}', values: 0 stale}
      - {series: 'nuvola_signer_final_blocks{job="mesh", instance="signer"}', values: 0 stale}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples:
          - {labels: '{alertname="NuvolaNodeDown", instance="never-started"}', value: 1}
          - {labels: '{alertname="NuvolaNodeDown", instance="node"}', value: 1}
          - {labels: '{alertname="NuvolaBridgeDown", instance="bridge"}', value: 1}
          - {labels: '{alertname="NuvolaSignerDown", instance="signer"}', value: 1}
  - name: a signer that cannot poll its source alerts
    interval: 1m
    input_series:
      - {series: 'nuvola_signer_last_poll_timestamp_seconds{instance="current"}', values: 0+60x10}
      - {series: 'nuvola_signer_last_poll_timestamp_seconds{instance="stale"}', values: 0+0x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="NuvolaSignerSourceStale", instance="stale"}', value: 1}
  - name: a write fault alerts as itself, not as isolation
    interval: 1m
    input_series:
      - {series: 'nuvola_ready{instance="full"}', values: 0+0x20}
      - {series: 'nuvola_write_fault{instance="full", reason="no_space"}', values: 1+0x20}
      - {series: 'nuvola_ready{instance="isolated"}', values: 0+0x20}
      - {series: 'nuvola_write_fault{instance="isolated", reason="no_space"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="NuvolaWriteFault", instance="full"}', value: 1}
          - {labels: '{alertname="NuvolaNodeIsolated", instance="isolated"}', value: 1}
  - name: a lease alerts from 20 days before its expiry
    interval: 1m
    input_series:
      - {series: 'nuvola_signer_lease_expiry_timestamp_seconds{instance="due"}', values: 1728000+0x10}
      - {series: 'nuvola_bridge_lease_expiry_timestamp_seconds{instance="expired"}', values: 1+0x10}
      - {series: 'nuvola_signer_lease_expiry_timestamp_seconds{instance="renewed"}', values: 1729000+0x10}
      - {series: 'nuvola_signer_lease_expiry_timestamp_seconds{instance="no-root-keys"}', values: 0+0x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="NuvolaLeaseRenewalDue", instance="due"}', value: 1}
          - {labels: '{alertname="NuvolaLeaseRenewalDue", instance="expired"}', value: 1}
