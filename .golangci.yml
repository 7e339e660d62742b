# .ci/run pins the version of golangci-lint.
version: "2"

run:
  build-tags: [long, huge]

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck and unused
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - gocheckcompilerdirectives
    - misspell
    - nolintlint
    - unconvert
  settings:
    staticcheck:
      checks: [all, -QF*, -ST1000] # quick fixes are matters of taste
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling # of Close, Flush, printing and removing
    rules:
      - path: _test\.go
        linters: [bodyclose, errcheck, misspell]

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
