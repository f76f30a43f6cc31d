# docs/deployment.md names the scrape jobs that the Down alerts expect.
groups:
  - name: nuvola-node
    rules:
      - alert: NuvolaNodeDown
        expr: up{job="nuvola-node"} == 0 or (up == 0 and on (job, instance) last_over_time(nuvola_ready[7d]))
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node does not answer. Check its process and log."}
      - alert: NuvolaNodeIsolated
        expr: (nuvola_ready == 0 unless ignoring (reason) nuvola_write_fault == 1) or nuvola_peers < 7
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The node has too few peers. Check its link and refresh its network file."}
      - alert: NuvolaNodeUnreachable
        expr: nuvola_unreachable == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Peers cannot reach the node. Open or forward its UDP port."}
      - alert: NuvolaCheckpointStale
        expr: time() - nuvola_checkpoint_timestamp_seconds > 120
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "No new checkpoint arrives. If other nodes agree, check the bridges and signers."}
      - alert: NuvolaWriteFault
        expr: nuvola_write_fault == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node cannot write to its data directory and declines offers. Run nuvola status."}
      - alert: NuvolaDiskCorruption
        expr: increase(nuvola_corrupt_records_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "Corrupt records were deleted. Neighbors restore them, but the disk may be failing."}
      - alert: NuvolaRecordsBelowTarget
        expr: nuvola_records_below_target / nuvola_records > 0.5
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The neighborhood cannot hold the target number of copies. Add capacity."}
      - alert: NuvolaRecordsBelowSaved
        expr: nuvola_records_below_saved > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Records have fewer than 8 live copies. Run nuvola audit."}
      - alert: NuvolaBlockMissing
        expr: increase(nuvola_audit_missing_blocks_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "No copy of a committed block was found. Run nuvola audit and republish the failing ranges."}
  - name: nuvola-bridge
    rules:
      - alert: NuvolaBridgeDown
        expr: up{job="nuvola-bridge"} == 0 or (up == 0 and on (job, instance) last_over_time(nuvola_bridge_cursor[7d]))
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The bridge does not answer. Without a bridge, no block is published."}
      - alert: NuvolaPublishingBlocked
        expr: nuvola_bridge_state{state=~"mesh full|too few nodes"} == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Fewer than 8 nodes accept new blocks. Add nodes."}
      - alert: NuvolaBridgeCutOff
        expr: nuvola_bridge_state{state="cut off"} == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The bridge is cut off from most of the mesh. Restore its network, or restart it with --expected-nodes if the nodes are permanently lost."}
  - name: nuvola-signer
    rules:
      - alert: NuvolaSignerDown
        expr: up{job="nuvola-signer"} == 0 or (up == 0 and on (job, instance) last_over_time(nuvola_signer_final_blocks[7d]))
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The signer does not answer. Below the threshold, no block is published."}
      - alert: NuvolaSignerSourceStale
        expr: time() - nuvola_signer_last_poll_timestamp_seconds > 60
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The signer is not current with its source, so it signs nothing. Check the source."}
      - alert: NuvolaLeaseRenewalDue
        expr: ({__name__=~"nuvola_(signer|bridge|monitor)_lease_expiry_timestamp_seconds"} > 0) - time() < 20 * 86400
        labels: {severity: warning}
        annotations: {summary: "The signer lease expires within 20 days, and wallets then get no newer blocks. Run nuvola network renew."}
  - name: nuvola-monitor
    rules:
      - alert: NuvolaMonitorDown
        expr: up{job="nuvola-monitor"} == 0 or (up == 0 and on (job, instance) last_over_time(nuvola_monitor_round_timestamp_seconds[7d]))
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The monitor does not answer, so nothing would report a loss."}
      - alert: NuvolaMonitorStalled
        expr: time() - nuvola_monitor_round_timestamp_seconds > 600
        labels: {severity: critical}
        annotations: {summary: "The monitor has finished no round for 10 minutes. Check its log."}
      - alert: NuvolaMonitorCutOff
        expr: nuvola_monitor_status{status="cut_off"} == 1
        for: 90s
        labels: {severity: critical}
        annotations: {summary: "The monitor reaches under 60% of the mesh. Check its link; if that works, most nodes are down."}
      - alert: NuvolaMonitorRoundsFail
        expr: nuvola_monitor_status{status="failed"} == 1
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "The monitor gets no valid checkpoint, or needs an upgrade. Its page has the error."}
      # A round without counts has no series. The lookback keeps a loss firing until the CutOff or RoundsFail alert does.
      - alert: NuvolaHistoryLost
        expr: last_over_time(nuvola_monitor_records{state="lost"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} blocks or tiles have no copy. Republish each of the monitor's /lost-ranges with nuvola bridge --range."
          ranges: >-
            {{ range printf "nuvola_monitor_lost_range_info{instance=%q}" $labels.instance | query | sortByLabel "range" }}{{ .Labels.range }} {{ end }}
      - alert: NuvolaHistoryBelowSaved
        expr: nuvola_monitor_records{state="below_saved"} > ignoring (state) nuvola_monitor_records{state="lost"}
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Blocks or tiles have fewer than 8 copies, and repair has not restored them yet. See the monitor's page."}
      - alert: NuvolaHistoryUnchecked
        expr: nuvola_monitor_records{state=~"unchecked|unreadable"} > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The holders of some records do not answer, or do not supply them. Run nuvola audit."}
      - alert: NuvolaHistoryDependsOnSubnet
        expr: nuvola_monitor_min_copies_without_largest_subnet < 8 and nuvola_monitor_min_copies >= 8
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The failure of one subnet would leave records with fewer than 8 copies. Add nodes elsewhere."}
      - alert: NuvolaMeshFilling
        expr: nuvola_monitor_until_full_seconds < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "New blocks fill the mesh within 30 days. Add capacity."}
      - alert: NuvolaBootnodesUnreachable
        expr: (nuvola_monitor_reachable_bootnodes / nuvola_monitor_bootnodes < 0.5) unless on (job, instance) nuvola_monitor_status{status="cut_off"} == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Most bootnodes of the network file are gone. Run nuvola network refresh, and ship the file."}
      - alert: NuvolaMeshCheckpointStale
        expr: nuvola_monitor_checkpoint_age_seconds > 300
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The mesh has no new checkpoint. Check the bridges and signers."}
