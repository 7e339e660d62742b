# Runs `node create` in place of the validator, so that it cannot be left in by mistake.
apiVersion: kustomize.config.k8s.io/v1alpha1
kind: Component
resources: [job.yaml]
replicas: [{name: validator, count: 0}]
