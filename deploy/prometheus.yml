# Scrapes the cluster of docs/operations.md, from the address in its --metrics-allow.
# The alerts and the dashboard expect jobs named hushdex-*, and every catalog member, since only the leader knows the cluster.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: hushdex-catalog
    static_configs: [{targets: ["10.0.0.1:7420", "10.0.0.2:7420", "10.0.0.3:7420", "10.0.0.4:7420", "10.0.0.5:7420"]}]
  - job_name: hushdex-ingest
    static_configs: [{targets: ["10.0.0.1:7410", "10.0.0.2:7410"]}]
  - job_name: hushdex-node # if they serve TLS, add the fronts' scheme and tls_config
    static_configs: [{targets: ["10.0.1.1:7400", "10.0.1.2:7400", "10.0.1.3:7400"]}]
  - job_name: hushdex-front # leave this job out if there are none
    scheme: https
    tls_config: {server_name: find.example}
    static_configs: [{targets: ["10.0.2.1:443", "10.0.2.2:443"]}]
  - job_name: hushdex-export # for the exporters of docs/copy.md, if there are any; a private index's need --metrics-allow
    static_configs: [{targets: []}]
