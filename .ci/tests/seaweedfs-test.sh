#!/usr/bin/env bash
# Repeats the tests that use S3 against a real server on loopback: the `weed` on PATH, or SeaweedFS from conda-forge.
set -euo pipefail

if ! PARAKV_TEST_WEED=$(command -v weed); then
  micromamba create --yes --quiet --prefix "$CI_WORK_DIRECTORY/seaweedfs" --override-channels --channel conda-forge seaweedfs=4.18
  PARAKV_TEST_WEED=$CI_WORK_DIRECTORY/seaweedfs/bin/weed
fi
export PARAKV_TEST_WEED
go test -count 1 -p 1 -timeout 20m -run 'S3|TestStoresKeepTheSameContract' \
  ./internal/admin/objectstore ./internal/admin/backup ./internal/admin/continuous ./internal/cli ./internal/harness/endtoend
