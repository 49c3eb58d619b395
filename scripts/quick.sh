#!/usr/bin/env bash
# What to run before each merge: the lint, the short tests with their simulated seeds, one real network under random faults,
# and the tests of the API. .ci/run and scripts/large.sh run the rest.
#
#   scripts/quick.sh [SEED]    the seed of the real network's faults; by default 1
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/lint.sh generated
exec scripts/slow.sh \
	-stage "18 scripts/capped.sh go test -short ./..." \
	-stage "8 go run ./lab/promises -scenario random -rounds 3 -seed ${1:-1}" \
	-stage "6 scripts/lint.sh rest" \
	'^./internal/gateway '
