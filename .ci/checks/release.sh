#!/usr/bin/env bash
# Builds the release archive of the last commit, and checks its binary, its links and the systemd unit.
set -euo pipefail

release_directory=$CI_WORK_DIRECTORY/release
scripts/build-release.sh "$release_directory"
(cd "$release_directory" && sha256sum --check SHA256SUMS && tar --extract --strip-components=1 --file parakv-*-linux-"$(go env GOARCH)".tar.gz)
"$release_directory/parakv" version
go test -count=1 ./internal/harness/linkcheck -root "$release_directory"
"$release_directory/parakv" completion bash >"$CI_WORK_DIRECTORY/completion.bash"
bash -n "$CI_WORK_DIRECTORY/completion.bash"

# verify requires the executable to exist, and reports some mistakes only as warnings.
sed "s|/usr/local/bin|$release_directory|" deploy/parakv.service >"$CI_WORK_DIRECTORY/parakv.service"
unit_warnings=$(systemd-analyze verify "$CI_WORK_DIRECTORY/parakv.service" 2>&1) || unit_warnings+=" (exit code $?)"
if [[ -n $unit_warnings ]]; then
  echo "$unit_warnings" >&2
  exit 1
fi
