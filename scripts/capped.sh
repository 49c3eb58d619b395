#!/usr/bin/env bash
# Runs a go test command with fewer tests at once. By itself, Go runs a package on each core, and as many tests in each.
# Most packages run one test at a time. The few that run many are on the fake clock, and bear a crowd.
#
#   scripts/capped.sh go test ./...
set -euo pipefail

cores=$(nproc)
GOFLAGS="${GOFLAGS:-} -p=$((cores / 3 + 1)) -parallel=$((cores < 8 ? cores : 8))" exec "$@"
