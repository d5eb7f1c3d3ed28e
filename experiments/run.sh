#!/bin/bash
# run.sh COMMAND: runs COMMAND once, and prints the next part of its output at each call.
if [ ! -e /tmp/output ]; then
	turns() { python3 "$experiments/turns.py" /tmp/parakv "$@"; }
	experiments=$(dirname "$0")
	eval "$1" > /tmp/output 2>&1
fi
head -c 1990 /tmp/output
tail -c +1991 /tmp/output > /tmp/remainder
mv /tmp/remainder /tmp/output
