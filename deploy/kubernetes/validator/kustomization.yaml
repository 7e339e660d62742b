resources: [validator.yaml]
labels:
  - {pairs: {app.kubernetes.io/name: tidewater-validator}, includeSelectors: true}
configMapGenerator:
  - name: validator-settings # these override the configuration file
    literals:
      - TIDEWATER_CONFIG=/etc/tidewater/identity/config
      - TIDEWATER_KEY=/etc/tidewater/identity/key
      - TIDEWATER_GENESIS=/etc/tidewater/network/genesis.json
      - TIDEWATER_DATA_DIR=/var/lib/tidewater/data
      - TIDEWATER_ROSTER_FILE=/var/lib/tidewater-anchor/roster.json
      - TIDEWATER_LISTEN=:7400
      - TIDEWATER_HTTP=:8400
      - TIDEWATER_LOG_FORMAT=json
