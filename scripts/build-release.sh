#!/usr/bin/env bash
# Writes parakv-VERSION-linux-ARCHITECTURE.tar.gz for amd64 and arm64, and
# SHA256SUMS, to a new directory. The same commit and Go version give the same
# bytes. It needs Go, git and GNU tar.
set -euo pipefail
umask 022

if [[ $# -ne 1 || -e $1 ]]; then
  echo "usage: $0 OUTPUT_DIRECTORY, which must not exist" >&2
  exit 1
fi
output_directory=$(realpath --canonicalize-missing -- "$1")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# A clone leaves out uncommitted files, and lets Go record the tag as the version.
git clone --quiet "$(dirname "$0")/.." "$work_directory/source"
cd "$work_directory/source"
export CGO_ENABLED=0
go build -trimpath -buildvcs=true -o "$work_directory/parakv" ./cmd/parakv
read -r _ version _ < <("$work_directory/parakv" version)
commit_time=$(git log -1 --format=@%ct)
mkdir -p "$output_directory"

# copy_licenses DIRECTORY copies the notices of the code that is linked into the binary.
copy_licenses() {
  go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/parakv | sort -u |
    while read -r module module_directory; do
      mkdir -p "$1/$module"
      find "$module_directory" -maxdepth 1 -type f -iregex '.*/\(licen[cs]e\|notice\|copying\)[^/]*' -exec install -m 644 -t "$1/$module" {} +
    done
  install -D -m 644 "$(go env GOROOT)/LICENSE" "$1/go/LICENSE"
}

export GOOS=linux
for architecture in amd64 arm64; do
  export GOARCH=$architecture
  name=parakv-$version-linux-$architecture
  content=$work_directory/$name
  go build -trimpath -buildvcs=true -o "$content/parakv" ./cmd/parakv
  # The manual links to the journal and to source files.
  git archive HEAD -- . ':!*/testdata/*' | tar --extract --no-same-permissions --directory "$content"
  copy_licenses "$content/licenses"
  tar --create --directory "$work_directory" --sort=name --mtime="$commit_time" --owner=0 --group=0 --numeric-owner "$name" |
    gzip --no-name >"$output_directory/$name.tar.gz"
done

cd "$output_directory"
sha256sum -- *.tar.gz | tee SHA256SUMS
