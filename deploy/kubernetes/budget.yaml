# A drain of nodes takes one validator at a time, and waits until it votes again.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: validators
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app.kubernetes.io/name: tidewater-validator}}
