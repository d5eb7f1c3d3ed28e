#!/usr/bin/env bash
# Lints the shell scripts.
set -euo pipefail

git ls-files -z .ci/run '*.sh' | xargs -0 shellcheck
