#!/usr/bin/env bash
# Type-checks and lints the TypeScript package. Its copy of buf also lints the API.
set -euo pipefail

cd clients/typescript
npm ci --ignore-scripts --no-audit --no-fund
npm run build
npm run lint
npx --no-install buf lint ../../api
