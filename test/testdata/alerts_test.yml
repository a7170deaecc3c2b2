rule_files: [../../deploy/alerts.yml]
tests:
  - name: every node dies, and nothing else is scraped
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
    input_series:
      - {series: 'hushdex_node_position{instance="n"}', values: 1+1x10}
      - {series: 'hushdex_catalog_groups_down{instance="c"}', values: 0x5 1x5}
    alert_rule_test:
      - {alertname: HushdexLookupsUnavailable, eval_time: 5m}
      - {alertname: HushdexLookupsUnavailable, eval_time: 9m, exp_alerts: *unavailable}
  - name: nodes refuse lookups
    input_series:
      - {series: 'hushdex_node_position{instance="n"}', values: 1+1x10}
      - {series: 'hushdex_lookups_total{instance="n",result="unavailable"}', values: 0+1x10}
      - {series: 'hushdex_lookups_total{instance="n",result="found"}', values: 0+100x10}
    alert_rule_test:
      - {alertname: HushdexLookupsUnavailable, eval_time: 9m, exp_alerts: *unavailable}
  - name: two workers report one silent provider
    input_series:
      - {series: 'hushdex_ingest_provider_silent{instance="a",provider="P"}', values: 1x70}
      - {series: 'hushdex_ingest_provider_silent{instance="b",provider="P"}', values: 1x70}
    alert_rule_test:
      - alertname: HushdexProviderSilent
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: ticket, provider: P}
            exp_annotations: {summary: No publisher answers for provider P}
