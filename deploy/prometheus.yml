# Scrapes a node on the same machine. The alerts and the dashboard rely on the job's name.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: epochal
    static_configs:
      - targets: ["127.0.0.1:7300"]
