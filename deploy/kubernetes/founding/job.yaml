apiVersion: batch/v1
kind: Job
metadata:
  name: prepare
spec:
  backoffLimit: 0
  ttlSecondsAfterFinished: 600
  template:
    spec:
      restartPolicy: Never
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
        - name: prepare
          image: tidewater
          args: [node, create]
          envFrom: [{configMapRef: {name: validator-settings}}]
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
