#!/usr/bin/env bash
# Generates the package parakv.v1 from the API. It needs protoc and protoc-gen-mypy.
set -euo pipefail
cd "$(dirname "$0")"

protoc --proto_path ../../api --proto_path ../proto --python_out src --mypy_out quiet:src \
  parakv/v1/{key_value,change_feed,standard_messages}.proto
touch src/parakv/v1/__init__.py
