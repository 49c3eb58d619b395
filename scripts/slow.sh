#!/usr/bin/env bash
# Runs the slow tests: those in files with the build tag "slow", which start whole networks of real processes.
#
#   scripts/slow.sh [PATTERN]    only those whose "FOLDER TEST" matches, as in: scripts/slow.sh 'cases/log|Indexers'
#   scripts/slow.sh -record      also notes what each took in scripts/slow/costs.txt, by which they get their cores. Use a quiet machine.
#   scripts/slow.sh -part small|large         only those of .ci/run, or of scripts/large.sh: see scripts/slow/parts.go
#   scripts/slow.sh -stage 'CORES COMMAND'    also runs a command, on so many cores of its own
#
# A test that fails leaves its output, folders and logs in a temporary folder, whose path is printed.
set -euo pipefail
cd "$(dirname "$0")/.."

exec go run ./scripts/slow "$@"
