#!/usr/bin/env bash
# Vets and builds for macOS, on which no test runs.
set -euo pipefail

export GOOS=darwin GOARCH=arm64
go vet ./...
go build -pgo=off -o "$CI_WORK_DIRECTORY/parakv-darwin" ./cmd/parakv
