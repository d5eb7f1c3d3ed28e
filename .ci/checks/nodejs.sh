#!/usr/bin/env bash
# Type-checks and lints the Node.js example. Its copy of buf also lints the API.
set -euo pipefail

cd examples/nodejs
npm ci --ignore-scripts --no-audit --no-fund
npm run build
npm run lint
npx --no-install buf lint ../../api
