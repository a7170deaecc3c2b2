# Scrapes the cluster of docs/operations.md. The alerts and the dashboard expect jobs named hushdex-*.
# Start nodes and fronts with --metrics-allow and this machine's address.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: hushdex-catalog
    static_configs: [{targets: ["10.0.0.1:7420", "10.0.0.2:7420", "10.0.0.3:7420"]}]
  - job_name: hushdex-ingest
    static_configs: [{targets: ["10.0.0.1:7410", "10.0.0.2:7410"]}]
  - job_name: hushdex-node
    static_configs: [{targets: ["10.0.1.1:7400", "10.0.1.2:7400", "10.0.1.3:7400"]}]
  - job_name: hushdex-front
    static_configs: [{targets: []}] # such as "10.0.2.1:7400"; add `scheme: https` if they serve TLS
