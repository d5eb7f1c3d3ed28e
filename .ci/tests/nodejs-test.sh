#!/usr/bin/env bash
# Tests the TypeScript package against the binary of the job "release".
set -euo pipefail

if [[ ! -x $CI_WORK_DIRECTORY/release/parakv ]]; then
  echo 'the release binary is missing: the job "release" must be selected, and must pass' >&2
  exit 1
fi
cd clients/typescript
PATH=$CI_WORK_DIRECTORY/release:$PATH npm test
