#!/usr/bin/env bash
# Builds, type-checks and lints the Python package, and installs it outside the checkout for the job "clients-test".
# The build generates the stubs. The libraries are Debian's, which only /usr/bin/python3 sees.
set -euo pipefail

consumer_directory=$CI_WORK_DIRECTORY/python
if ! ruff=$(command -v ruff); then
  micromamba create --yes --quiet --prefix "$CI_WORK_DIRECTORY/ruff" --override-channels --channel conda-forge ruff=0.16.9
  ruff=$CI_WORK_DIRECTORY/ruff/bin/ruff
fi

cd clients/python
./generate-stubs.sh
"$ruff" check --no-cache --config pyproject.toml . ../../examples/python
"$ruff" format --no-cache --config pyproject.toml --diff . ../../examples/python
/usr/bin/python3 -m mypy --cache-dir /dev/null
rm -rf build
/usr/bin/python3 -m build --wheel --no-isolation --outdir "$consumer_directory"

/usr/bin/python3 -m venv --system-site-packages "$consumer_directory"
cp tests/*.py ../../examples/python/transfer.py "$consumer_directory"
cd "$consumer_directory"
bin/pip --isolated install --no-index ./parakv-*.whl
bin/python -m unittest test_arguments test_exit test_revocation
