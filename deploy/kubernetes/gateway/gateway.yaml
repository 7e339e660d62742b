apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gateway
spec:
  replicas: 1 # a processor has one writer at a time, so a standby has its own Service
  serviceName: gateway
  podManagementPolicy: Parallel # or a pod that is not ready could not be mended by an update
  template:
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # or Services would set variables that begin with TIDEWATER_
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gateway
          image: tidewater
          args:
            - gateway
            - --processor=$(PROCESSOR)
            - --standby=$(STANDBY)
            - --genesis=/etc/tidewater/network/genesis.json
            - --key-file=/etc/tidewater/identity/key
            - --token-file=/etc/tidewater/tokens/grants
            - --data-dir=/var/lib/tidewater/data
            - --listen=:8700
            - --tls-cert=/etc/tidewater/tls/tls.crt
            - --tls-key=/etc/tidewater/tls/tls.key
          envFrom: [{configMapRef: {name: gateway-settings}}]
          ports: [{name: https, containerPort: 8700}]
          livenessProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: https, scheme: HTTPS}, timeoutSeconds: 5, periodSeconds: 2}
          resources: {requests: {cpu: 2, memory: 1Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: network, mountPath: /etc/tidewater/network, readOnly: true}
            - {name: identity, mountPath: /etc/tidewater/identity, readOnly: true}
            - {name: tokens, mountPath: /etc/tidewater/tokens, readOnly: true}
            - {name: tls, mountPath: /etc/tidewater/tls, readOnly: true}
            - {name: data, mountPath: /var/lib/tidewater}
            - {name: anchor, mountPath: /var/lib/tidewater-anchor}
      volumes:
        - {name: network, configMap: {name: tidewater-network}}
        - {name: identity, secret: {secretName: processor, defaultMode: 0440}}
        - {name: tokens, secret: {secretName: gateway-tokens, defaultMode: 0440}}
        - {name: tls, secret: {secretName: gateway-tls, defaultMode: 0440}}
        - {name: data, persistentVolumeClaim: {claimName: gateway-data}}
        - {name: anchor, persistentVolumeClaim: {claimName: gateway-anchor}}
---
apiVersion: v1
kind: Service
metadata:
  name: gateway
spec:
  ports: [{name: https, port: 443, targetPort: https}]
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: gateway-data
spec:
  accessModes: [ReadWriteOncePod]
  resources: {requests: {storage: 100Gi}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: gateway-anchor
spec:
  accessModes: [ReadWriteOncePod]
  resources: {requests: {storage: 1Gi}}
