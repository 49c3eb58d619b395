#!/usr/bin/env bash
# Runs the tests of the packages that share memory between goroutines under the race detector.
#
# It leaves out those whose tests start processes, since the detector would watch only the client.
# To watch the nodes too: GOFLAGS=-race GORACE=halt_on_error=1 go test ./internal/gateway
set -euo pipefail
cd "$(dirname "$0")/.."

# The tests of these take minutes under the detector, and mostly have one goroutine.
# Those of gateway/submit, host, relay and history use the same code from many.
slow='/internal/(evm|gateway/txpool|host/store|relay/logstore|history/catalog|ops/backup) '

packages=$(go list -f '{{.ImportPath}} {{join .Imports " "}} | {{join .TestImports " "}} {{join .XTestImports " "}}' ./internal/... |
	grep -E ' sync(/atomic)? .*\|' | grep -vE "^[^ ]*$slow|\|.*/ops/devnet" | cut -d' ' -f1)

# The detector makes nodes ten times slower, and their time-outs stay the same. So fewer run at once.
# So many packages, with so many tests each, make about one test for each core.
at_once=$(nproc | awk '{ print int(sqrt($1) + 0.5) }')
# shellcheck disable=SC2086
go test -race -short -p "$at_once" -parallel "$at_once" "$@" $packages
