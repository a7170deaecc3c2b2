# Prometheus alert rules. docs/runbook.md says what to do about each.
groups:
  - name: hushdex
    rules:
      - alert: HushdexLookupsUnavailable
        # Dead nodes count no refusals, so the catalog's view and the absence of all nodes count too.
        expr: >
          sum(rate(hushdex_lookups_total{result="unavailable"}[2m])) / sum(rate(hushdex_lookups_total[2m])) > 0.001
          or max(hushdex_catalog_groups_down) > 0
          or absent(hushdex_node_position)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Lookups are refused because no replica can answer"}
      - alert: HushdexLookupsOverloaded
        expr: sum(rate(hushdex_lookups_total{result="overloaded"}[2m])) / sum(rate(hushdex_lookups_total[2m])) > 0.001
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Lookups are refused because nodes are overloaded"}
      - alert: HushdexLookupsTooLarge
        expr: sum(rate(hushdex_lookups_total{result="too_large"}[5m])) / sum(rate(hushdex_lookups_total[5m])) > 0.001
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Lookups are refused because their answers are too large"}
      - alert: HushdexSealedRequestsRefused
        expr: sum(rate(hushdex_sealed_requests_total{result!="opened"}[5m])) / sum(rate(hushdex_sealed_requests_total[5m])) > 0.01
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Over 1% of relayed lookups have a key that is not accepted, or are copies"}
      - alert: HushdexExporterBehind
        expr: hushdex_export_lag_seconds > 30
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The exporter {{ $labels.instance }} is behind. Local copies that follow only it refuse lookups at 54 s."}
      - alert: HushdexNoFront
        expr: max(hushdex_catalog_fronts) == 0 and max(hushdex_catalog_fronts_down) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No front is serving"}
      - alert: HushdexFrontDown
        expr: max(hushdex_catalog_fronts_down) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A front is down. hushdex status names it."}
      - alert: HushdexCertificateExpiring
        expr: min by (job) (hushdex_certificate_expiry_timestamp_seconds) - time() < 14 * 86400 or max by (job) (hushdex_certificate_refused) == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "A certificate in {{ $labels.job }} expires within 14 days, or its renewal cannot be used"}
      - alert: HushdexCertificateAboutToExpire
        expr: min by (job) (hushdex_certificate_expiry_timestamp_seconds) - time() < 86400
        labels: {severity: page}
        annotations: {summary: "A certificate in {{ $labels.job }} expires within a day, or has expired"}
      - alert: HushdexLookupsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(hushdex_lookup_request_seconds_bucket[5m]))) > 0.04
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The p99 of lookups is over 40 ms"}
      - alert: HushdexMachineSlow
        expr: avg_over_time(hushdex_slow_ratio[5m]) > 0.03 and max_over_time(hushdex_slow_ratio[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is slow: {{ $labels.cause }}"}
      - alert: HushdexFrontsWaitForNode
        expr: max by (node) (max_over_time(hushdex_target_late_ratio[1m]))
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Fronts find {{ $labels.node }} slow, or get no answer from it"}
      - alert: HushdexProcessRefusing
        # One process's refusals may vanish in the cluster's total, or be answered by another replica.
        expr: sum by (instance, cause) (rate(hushdex_lookup_refusals_total{cause!="reader_gone"}[5m])) > 10
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} refuses over 10 lookups a second: {{ $labels.cause }}"}
      - alert: HushdexPinOutgrown
        expr: max(hushdex_outgrown_pin_ratio) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Readers use a pin that the index is outgrowing. hushdex status names it."}
      - alert: HushdexNoLeader
        expr: absent(hushdex_catalog_leading == 1)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The catalog has no leader, so nothing is acknowledged"}
      - alert: HushdexMemberWaiting
        expr: hushdex_catalog_awaited_members > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot vote until it hears from another member. If that one is lost for good, it needs --gone."}
      - alert: HushdexAcknowledgementsStalled
        expr: max(hushdex_catalog_round_age_seconds) > 60 or max(hushdex_catalog_groups_unserved) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Nothing has been acknowledged for over a minute"}
      - alert: HushdexGroupDegraded
        expr: max(hushdex_catalog_groups_degraded) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "A group lacks a majority, and may be down to one copy. hushdex status names it."}
      - alert: HushdexLogBudgetRunningOut
        expr: >
          (min(predict_linear(hushdex_catalog_log_room_bytes[10m], 3600)) < 0 or min(hushdex_catalog_log_room_bytes) == 0)
          and max(hushdex_catalog_groups_degraded) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Additions wait for a degraded group, or will within an hour"}
      - alert: HushdexOutcomesDiffer
        expr: max(hushdex_catalog_outcome_mismatch) == 1
        labels: {severity: page}
        annotations: {summary: "A catalog member or node has had other outcomes than the rest, so no change becomes visible"}
      - alert: HushdexArchiveBehind
        expr: max(hushdex_catalog_archive_lag_seconds) > 10
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Changes are waiting for the archive"}
      - alert: HushdexArchiveInTrouble
        # Only the leader knows of a copy, and makes one daily.
        expr: >
          max(hushdex_catalog_archive_problems) > 0
          or time() - max(hushdex_catalog_archive_table_timestamp_seconds) > 2 * 86400 and max(hushdex_catalog_archive_attached) == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The archive has a problem, or no copy of the catalog's table from the last two days"}
      - alert: HushdexArchivedEntriesOld
        expr: time() - max(hushdex_catalog_archive_index_timestamp_seconds) > 14 * 86400 and max(hushdex_catalog_archive_attached) == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The archive has no copy of the nodes' entries from the last two weeks"}
      - alert: HushdexNoPanel
        expr: max(hushdex_catalog_panel_seats) < clamp_min(max(hushdex_catalog_panel_quorum), 1) and max(hushdex_catalog_leading) == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Lookups would stop at once if the catalog went down"}
      - alert: HushdexWaitingForPanel
        expr: max(hushdex_catalog_panel_wait_seconds) > 60
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Changes wait for silent nodes that may still be answering. hushdex status names them."}
      - alert: HushdexNoWorker
        expr: absent(hushdex_ingest_chains)
        for: 5m
        labels: {severity: page}
        annotations: {summary: "No worker is running"}
      - alert: HushdexProcessDown
        expr: up{job=~"hushdex-.*"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: HushdexNodeNotServing
        expr: hushdex_node_leased == 0 and hushdex_node_reading_from_peers == 0 and hushdex_node_group > 0 and hushdex_node_missing_slots == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} runs but has no lease"}
      - alert: HushdexNodeSlow
        expr: max(hushdex_catalog_nodes_slow) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A node is much slower than the rest to write to its disk. hushdex status names it."}
      - alert: HushdexDiskFilling
        expr: hushdex_disk_free_bytes / hushdex_disk_size_bytes < 0.2 or hushdex_node_disk_bytes / (hushdex_node_capacity_bytes > 0) > 0.8
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} is over 80% full"}
      - alert: HushdexDiskFailing
        expr: hushdex_node_disk_failing == 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot write to its disk"}
      - alert: HushdexCorruption
        expr: increase(hushdex_node_corruptions_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} found damaged data"}
      - alert: HushdexChainsWaiting
        expr: sum(hushdex_ingest_chains_waiting) > 0
        for: 6h
        labels: {severity: ticket}
        annotations: {summary: "Some providers' chains cannot go on"}
      - alert: HushdexChainsBehind
        expr: sum(max_over_time(hushdex_ingest_chains_behind[2m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Some providers advertise faster than their chains are read. hushdex status names them."}
      - alert: HushdexProviderSilent
        expr: max by (provider) (hushdex_ingest_provider_silent) == 1
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "No publisher answers for provider {{ $labels.provider }}"}
      - alert: HushdexWorkerCannotFetch
        expr: sum(hushdex_ingest_chains_taken_over) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A worker cannot fetch from publishers that answer the others. hushdex status names it."}
      - alert: HushdexUpgradeUnfinished
        expr: max(hushdex_catalog_upgrade_awaited) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The cluster version waits for some process, and ingestion may too. hushdex status names it."}
      - alert: HushdexForbiddenMessages
        expr: increase(hushdex_mesh_dropped_messages_total{reason="forbidden"}[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} exchanged messages that a credential does not allow"}
