global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tidewater-validator
    static_configs:
      - targets: ["127.0.0.1:8400"] # each validator's `http` setting

  - job_name: tidewater-gateway
    static_configs:
      - targets: ["127.0.0.1:8700"]
