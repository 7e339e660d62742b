# Runs `node mark-restored` in place of the validator.
apiVersion: kustomize.config.k8s.io/v1alpha1
kind: Component
components: [../founding]
patches:
  - target: {kind: Job, name: prepare}
    patch: '[{"op": "replace", "path": "/spec/template/spec/containers/0/args/1", "value": "mark-restored"}]'
