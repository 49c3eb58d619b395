#!/usr/bin/env bash
# Runs a go test command with at most two tests at once for each core. By itself, Go runs a package on each core, and as many tests in each.
#
#   scripts/capped.sh go test ./...
set -euo pipefail

GOFLAGS="${GOFLAGS:-} -p=$((($(nproc) + 1) / 2)) -parallel=4" exec "$@"
