rule_files: [../../deploy/alerts.yml]
tests:
  - name: every node dies, and nothing else is scraped
    interval: 1m
    input_series:
      - {series: 'hushdex_node_position{instance="n"}', values: 1+1x5 stale}
      - {series: 'hushdex_lookups_total{instance="n",result="unavailable"}', values: 0x5 stale}
      - {series: 'hushdex_lookups_total{instance="n",result="found"}', values: 0+100x5 stale}
    alert_rule_test:
      - {alertname: HushdexLookupsUnavailable, eval_time: 5m}
      - alertname: HushdexLookupsUnavailable
        eval_time: 9m
        exp_alerts: &unavailable
          - exp_labels: {severity: page}
            exp_annotations: {summary: Lookups are refused because no replica can answer}
  - name: one group dies, and its readers ask nobody else
    interval: 1m
    input_series:
      - {series: 'hushdex_node_position{instance="n"}', values: 1+1x10}
      - {series: 'hushdex_catalog_groups_down{instance="c"}', values: 0x5 1x5}
    alert_rule_test:
      - {alertname: HushdexLookupsUnavailable, eval_time: 5m}
      - {alertname: HushdexLookupsUnavailable, eval_time: 9m, exp_alerts: *unavailable}
  - name: a group is degraded, and the log fills
    interval: 1m
    input_series:
      - {series: 'hushdex_catalog_groups_degraded{instance="c"}', values: 0x5 1x20}
      - {series: 'hushdex_catalog_log_room_bytes{instance="c"}', values: 6000x15 6000-500x10}
    alert_rule_test:
      - {alertname: HushdexGroupDegraded, eval_time: 5m}
      - {alertname: HushdexLogBudgetRunningOut, eval_time: 14m}
      - alertname: HushdexGroupDegraded
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A group lacks a majority, and may be down to one copy. hushdex status names it."}
      - alertname: HushdexLogBudgetRunningOut
        eval_time: 24m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Additions wait for a degraded group, or will within an hour"}
  - name: most seats of the panel lose power
    interval: 1m
    input_series:
      - {series: 'hushdex_catalog_leading{instance="c"}', values: 1x15}
      - {series: 'hushdex_catalog_panel_seats{instance="c"}', values: 9x6 0x8}
      - {series: 'hushdex_catalog_panel_quorum{instance="c"}', values: 5x6 0x8}
      - {series: 'hushdex_catalog_panel_wait_seconds{instance="c"}', values: 0x6 990-60x8}
    alert_rule_test:
      - {alertname: HushdexNoPanel, eval_time: 6m}
      - {alertname: HushdexWaitingForPanel, eval_time: 6m}
      - alertname: HushdexWaitingForPanel
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Changes wait for silent nodes that may still be answering. hushdex status names them.}
      - alertname: HushdexNoPanel
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: Lookups would stop at once if the catalog went down}
  - name: nodes refuse lookups
    interval: 1m
    input_series:
      - {series: 'hushdex_node_position{instance="n"}', values: 1+1x10}
      - {series: 'hushdex_lookups_total{instance="n",result="unavailable"}', values: 0+1x10}
      - {series: 'hushdex_lookups_total{instance="n",result="found"}', values: 0+100x10}
    alert_rule_test:
      - {alertname: HushdexLookupsUnavailable, eval_time: 9m, exp_alerts: *unavailable}
  - name: two workers report one silent provider
    interval: 1m
    input_series:
      - {series: 'hushdex_ingest_provider_silent{instance="a",provider="P"}', values: 1x70}
      - {series: 'hushdex_ingest_provider_silent{instance="b",provider="P"}', values: 1x70}
    alert_rule_test:
      - alertname: HushdexProviderSilent
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: ticket, provider: P}
            exp_annotations: {summary: No publisher answers for provider P}
  - name: one front dies, and then the other
    interval: 1m
    input_series:
      - {series: 'hushdex_catalog_fronts{instance="leader"}', values: 1x9 0x5}
      - {series: 'hushdex_catalog_fronts_down{instance="leader"}', values: 1x9 2x5}
      - {series: 'hushdex_catalog_fronts{instance="follower"}', values: 0x15}
      - {series: 'hushdex_catalog_fronts_down{instance="follower"}', values: 0x15}
    alert_rule_test:
      - {alertname: HushdexNoFront, eval_time: 9m}
      - alertname: HushdexFrontDown
        eval_time: 9m
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {summary: A front is down. hushdex status names it.}}]
      - alertname: HushdexNoFront
        eval_time: 11m
        exp_alerts: [{exp_labels: {severity: page}, exp_annotations: {summary: No front is serving}}]
  - name: a cluster without fronts
    interval: 1m
    input_series:
      - {series: hushdex_catalog_fronts, values: 0x15}
      - {series: hushdex_catalog_fronts_down, values: 0x15}
    alert_rule_test: [{alertname: HushdexNoFront, eval_time: 15m}]
  - name: certificates that end in 30 days, in a week, and in a day and 20 minutes
    interval: 1m
    input_series:
      - {series: 'hushdex_certificate_expiry_timestamp_seconds{job="hushdex-ingest",instance="a"}', values: 2592000x30}
      - {series: 'hushdex_certificate_expiry_timestamp_seconds{job="hushdex-node",instance="b"}', values: 604800x30}
      - {series: 'hushdex_certificate_expiry_timestamp_seconds{job="hushdex-node",instance="c"}', values: 87600x30}
    alert_rule_test:
      - {alertname: HushdexCertificateAboutToExpire, eval_time: 19m}
      - alertname: HushdexCertificateExpiring
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: ticket, job: hushdex-node}
            exp_annotations: {summary: "A certificate in hushdex-node expires within 14 days, or its renewal cannot be used"}
      - alertname: HushdexCertificateAboutToExpire
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: page, job: hushdex-node}
            exp_annotations: {summary: "A certificate in hushdex-node expires within a day, or has expired"}
  - name: readers with an outgrown pin, and with a retired key
    interval: 1m
    input_series:
      - {series: 'hushdex_lookups_total{result="too_large"}', values: 0+1x30}
      - {series: 'hushdex_lookups_total{result="ok"}', values: 0+100x30}
      - {series: 'hushdex_sealed_requests_total{result="unopened"}', values: 0+5x30}
      - {series: 'hushdex_sealed_requests_total{result="opened"}', values: 0+100x30}
    alert_rule_test:
      - alertname: HushdexLookupsTooLarge
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {summary: Lookups are refused because their answers are too large}}]
      - alertname: HushdexSealedRequestsRefused
        eval_time: 20m
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {summary: "Over 1% of relayed lookups have a key that is not accepted, or are copies"}}]
  - name: one node pauses on and off, and another did so once
    interval: 1m
    input_series:
      - {series: 'hushdex_slow_ratio{instance="a",cause="pauses"}', values: 0.2 0 0.2 0.2 0 0.2 0 0.2 0.2 0 0.2 0.2 0.2}
      - {series: 'hushdex_slow_ratio{instance="b",cause="pauses"}', values: 0x5 1 0x6}
      - {series: 'hushdex_target_late_ratio{instance="f",node="a"}', values: 0.2x12}
      - {series: 'hushdex_target_late_ratio{instance="g",node="a"}', values: 0.1x12}
      - {series: 'hushdex_lookup_refusals_total{instance="a",cause="cpu"}', values: 0+6000x12}
      - {series: 'hushdex_lookup_refusals_total{instance="f",cause="reader_gone"}', values: 0+6000x12}
    alert_rule_test:
      - alertname: HushdexMachineSlow
        eval_time: 11m
        exp_alerts: [{exp_labels: {severity: ticket, instance: a, cause: pauses}, exp_annotations: {summary: "a is slow: pauses"}}]
      - alertname: HushdexFrontsWaitForNode
        eval_time: 11m
        exp_alerts: [{exp_labels: {severity: ticket, node: a}, exp_annotations: {summary: "Fronts find a slow, or get no answer from it"}}]
      - alertname: HushdexProcessRefusing
        eval_time: 12m
        exp_alerts: [{exp_labels: {severity: ticket, instance: a, cause: cpu}, exp_annotations: {summary: "a refuses over 10 lookups a second: cpu"}}]
  - name: the archive's copy of the entries grows old
    interval: 2m
    input_series:
      - {series: 'hushdex_catalog_archive_attached{instance="c"}', values: 1x100}
      - {series: 'hushdex_catalog_archive_index_timestamp_seconds{instance="c"}', values: -1206000x100}
    alert_rule_test:
      - {alertname: HushdexArchivedEntriesOld, eval_time: 1h}
      - alertname: HushdexArchivedEntriesOld
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The archive has no copy of the nodes' entries from the last two weeks"}
  - name: the archive's copy of the table grows old
    interval: 2m
    input_series:
      - {series: 'hushdex_catalog_archive_attached{instance="c"}', values: 1x1500 0x100}
      - {series: 'hushdex_catalog_archive_table_timestamp_seconds{instance="c"}', values: 1x1600}
    alert_rule_test:
      - {alertname: HushdexArchiveInTrouble, eval_time: 47h}
      - alertname: HushdexArchiveInTrouble
        eval_time: 49h
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The archive has a problem, or no copy of the catalog's table from the last two days"}
      - {alertname: HushdexArchiveInTrouble, eval_time: 52h}
  - name: an exporter falls behind
    interval: 30s
    input_series:
      - {series: 'hushdex_export_lag_seconds{instance="e"}', values: 1x4 40 1x4 31+30x10}
    alert_rule_test:
      - {alertname: HushdexExporterBehind, eval_time: 3m}
      - alertname: HushdexExporterBehind
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: page, instance: e}
            exp_annotations: {summary: The exporter e is behind. Local copies that follow only it refuse lookups at 54 s.}
