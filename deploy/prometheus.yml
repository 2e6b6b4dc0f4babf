# Scrapes a node and a gateway on the same machine. The alerts and the dashboards rely on the jobs' names.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml
  - gateway-alerts.yml

scrape_configs:
  - job_name: epochal
    static_configs:
      - targets: ["127.0.0.1:7300"]
  - job_name: epochal-gateway
    static_configs:
      - targets: ["127.0.0.1:7700"]
