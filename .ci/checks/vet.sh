#!/usr/bin/env bash
# Vets the files of every build tag.
set -euo pipefail

go vet -tags browser,invariants ./...
