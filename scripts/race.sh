#!/usr/bin/env bash
# Runs the tests of every package that shares memory between goroutines under the race detector.
#
# It leaves out those whose tests start processes, since the detector would watch only the client.
# To watch the nodes too: GOFLAGS=-race GORACE=halt_on_error=1 go test ./internal/gateway
set -euo pipefail
cd "$(dirname "$0")/.."

packages=$(go list -f '{{.ImportPath}} {{join .Imports " "}} | {{join .TestImports " "}} {{join .XTestImports " "}}' ./internal/... |
	grep -E ' sync(/atomic)? .*\|' | grep -vE '\|.*/ops/devnet' | cut -d' ' -f1)
# The detector makes nodes ten times slower, and their time-outs stay the same. So fewer run at once.
# shellcheck disable=SC2086
go test -race -short -p 4 -parallel 4 "$@" $packages
