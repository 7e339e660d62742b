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
    scheme: https # a gateway with --tls-cert, as production needs, answers nothing else
    # tls_config:
    #   ca_file: ca.pem       # if the system does not trust the gateways' certificates
    #   cert_file: client.pem # these two for --tls-client-ca
    #   key_file: client.key
    static_configs:
      - targets: [] # each gateway that has TLS, by the name in its certificate
      - targets: ["127.0.0.1:8700"] # each that has none, such as that of `tidewater dev`
        labels: {__scheme__: http}
