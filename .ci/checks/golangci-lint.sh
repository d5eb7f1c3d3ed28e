#!/usr/bin/env bash
# Lints the Go code, and checks its formatting and the imports between layers.
set -euo pipefail

GOBIN=$CI_WORK_DIRECTORY go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
"$CI_WORK_DIRECTORY/golangci-lint" run --allow-parallel-runners --build-tags browser ./...
