#!/usr/bin/env bash
# What to run before each merge: the lint, the short tests with their simulated seeds, and one real network under random faults.
# It takes under five minutes on 32 cores. .ci/run runs everything.
#
#   scripts/quick.sh [SEED]    the seed of the real network's faults; by default 1
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/stages.sh

scripts/lint.sh generated
stage lint scripts/lint.sh rest
stage "short tests" on_cores 0 75 go test -short ./...
stage "a network under faults" on_cores 75 100 go run ./lab/promises -scenario random -rounds 3 -seed "${1:-1}"
await_stages
