resources: [gateway.yaml]
labels:
  - {pairs: {app.kubernetes.io/name: tidewater-gateway}, includeSelectors: true}
configMapGenerator:
  - name: gateway-settings
    literals:
      - STANDBY=false
      - TIDEWATER_ROSTER_FILE=/var/lib/tidewater-anchor/roster.json
