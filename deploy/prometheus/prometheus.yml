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
    # A gateway with --tls-cert, as production needs, answers only in TLS. Without these lines it counts as down.
    # scheme: https
    # tls_config:
    #   ca_file: ca.pem        # if the system does not trust its certificate
    #   cert_file: client.pem  # these two with --tls-client-ca
    #   key_file: client.key
    static_configs:
      - targets: ["127.0.0.1:8700"]
