#!/usr/bin/env bash
# Runs the conformance suite and the examples on the packages that the jobs "typescript" and "python" have installed.
# Arguments go to `go test`, such as -run '^$' -bench . -benchtime 1x.
set -euo pipefail

typescript=$CI_WORK_DIRECTORY/typescript
python=$CI_WORK_DIRECTORY/python
if [[ ! -f $typescript/driver.js || ! -f $python/driver.py ]]; then
  echo 'a package is not installed: the jobs "typescript" and "python" must be selected, and must pass' >&2
  exit 1
fi
go test -count 1 -timeout 20m ./internal/harness/conformance "$@" \
  -driver "typescript=node,$typescript/driver.js" -example "typescript=node,$typescript/transfer.mjs" \
  -driver "python=$python/bin/python,$python/driver.py" -example "python=$python/bin/python,$python/transfer.py"
