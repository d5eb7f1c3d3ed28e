version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, exhaustive, gocritic, misspell, nilerr, unconvert, unparam, usestdlibvars]
  settings:
    exhaustive:
      default-signifies-exhaustive: true
      ignore-types: "raftpb\\."
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
