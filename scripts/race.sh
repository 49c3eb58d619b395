#!/usr/bin/env bash
# Runs the tests of the packages that share memory between goroutines under the race detector.
#
# It leaves out the slow tests, since the detector would watch only the client.
# To watch their nodes too: GOFLAGS=-race GORACE=halt_on_error=1 go test -tags slow ./internal/gateway
set -euo pipefail
cd "$(dirname "$0")/.."

# The tests of these take minutes under the detector, and mostly have one goroutine.
# Those of gateway/submit, host, relay and history use the same code from many.
slow='/internal/(evm|gateway/txpool|host/store|relay/logstore|history/catalog|ops/backup) '

packages=$(go list -f '{{.ImportPath}} {{join .Imports " "}} ' ./internal/... |
	grep -E '( sync(/atomic)?|/platform/wait) ' | grep -vE "^[^ ]*$slow" | cut -d' ' -f1)

# These have most of the work, so they begin first.
first=(./internal/host ./internal/ops/roles ./internal/sequencer ./internal/history)

# Under the detector a test on the fake clock has one processor, so it takes as many tests as cores to fill them.
# shellcheck disable=SC2086
scripts/capped.sh go test -parallel "$(nproc)" -race -short -timeout 30m "$@" "${first[@]}" $packages
