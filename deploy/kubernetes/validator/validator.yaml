apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: validator
spec:
  replicas: 1 # never more: one key in two places is equivocation
  serviceName: validator
  updateStrategy: {type: OnDelete} # so that one apply does not restart many validators together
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
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchExpressions: [{key: app.kubernetes.io/name, operator: In, values: [tidewater-validator]}]}
      containers:
        - name: validator
          image: tidewater
          args: [node]
          envFrom: [{configMapRef: {name: validator-settings}}]
          ports:
            - {name: peers, containerPort: 7400}
            - {name: status, containerPort: 8400}
          livenessProbe: {httpGet: {path: /healthz, port: status}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: status}, timeoutSeconds: 5}
          resources: {requests: {cpu: 2, memory: 3Gi}} # a limit on CPU would delay votes
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: network, mountPath: /etc/tidewater/network, readOnly: true}
            - {name: identity, mountPath: /etc/tidewater/identity, readOnly: true}
            - {name: data, mountPath: /var/lib/tidewater}
            - {name: anchor, mountPath: /var/lib/tidewater-anchor}
      volumes:
        - {name: network, configMap: {name: tidewater-network}}
        - {name: identity, secret: {secretName: validator, defaultMode: 0440}}
        - {name: data, persistentVolumeClaim: {claimName: validator-data}}
        - {name: anchor, persistentVolumeClaim: {claimName: validator-anchor}}
---
apiVersion: v1
kind: Service
metadata:
  name: validator
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local # keeps the caller's address
  ports: [{name: peers, port: 7400, targetPort: peers}]
  publishNotReadyAddresses: true # a validator gets ready only once its peers reach it
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: validator
spec:
  podSelector: {matchLabels: {app.kubernetes.io/name: tidewater-validator}}
  ingress:
    - ports: [{port: peers}]
    - ports: [{port: status}] # which asks for no credential
      from:
        - podSelector: {}
        - namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: monitoring}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: validator-data
spec:
  accessModes: [ReadWriteOncePod]
  resources: {requests: {storage: 1Ti}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: validator-anchor
spec:
  accessModes: [ReadWriteOncePod]
  resources: {requests: {storage: 1Gi}}
