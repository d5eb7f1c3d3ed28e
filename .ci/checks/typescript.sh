#!/usr/bin/env bash
# Builds, type-checks and lints the TypeScript package, and installs it outside the checkout for the job
# "clients-test". The build generates the stubs. The package's copy of buf also lints the API.
set -euo pipefail

consumer_directory=$CI_WORK_DIRECTORY/typescript
npm_flags=(--ignore-scripts --no-audit --no-fund --prefer-offline)
mkdir -p "$consumer_directory"

cd clients/typescript
npm ci "${npm_flags[@]}"
rm -rf build
npm run build
npm run lint
npm test
npx --no-install buf lint ../../api
archive_name=$(npm pack --silent --pack-destination "$consumer_directory")

# The consumer starts from the package's lock file, so that it gets the same versions.
cp .npmrc eslint.config.mjs package.json package-lock.json test/driver.ts ../../examples/nodejs/transfer.mts "$consumer_directory"
cd "$consumer_directory"
npm pkg set name=consumer
npm install "${npm_flags[@]}" "./$archive_name"
echo '{"compilerOptions": {"strict": true, "module": "node16", "target": "es2022", "types": ["node"]}}' >tsconfig.json
npx --no-install tsc
npx --no-install eslint --max-warnings 0 transfer.mts
