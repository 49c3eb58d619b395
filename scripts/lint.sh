#!/usr/bin/env bash
# Checks the form of all code, tests included: that generated files are current, and then gofmt, go vet and staticcheck.
#
#   scripts/lint.sh [generated|rest]    only that part. The first part regenerates files in place, so nothing may compile beside it.
set -euo pipefail
cd "$(dirname "$0")/.."

files() { git ls-files --cached --others --exclude-standard --deduplicate "$@" | while read -r f; do [ ! -f "$f" ] || echo "$f"; done; }
fail() { echo "$1" >&2 && exit 1; }

generated() {
	sums() { files '*_gen.go' lab/contracts/artifacts | sort | xargs cksum; }
	local before output stale packages=./...
	before=$(sums)
	if ! command -v npm >/dev/null; then
		echo "there is no npm, so the contracts' artifacts are not checked" >&2
		packages=./internal/...
	fi
	output=$(go generate "$packages" 2>&1) || fail "$output"
	stale=$(diff <(echo "$before") <(sums) | awk '/^>/ { print $4 }') || fail "not current, and now regenerated: $stale"
}

rest() {
	local unformatted
	unformatted=$(files '*.go' | xargs "$(go env GOROOT)/bin/gofmt" -l)
	[ -z "$unformatted" ] || fail "not formatted: $unformatted"
	go vet -tags slow ./...
	go tool staticcheck -tags slow ./...
}

case ${1:-all} in
generated) generated ;;
rest) rest ;;
all)
	generated
	rest
	;;
*) fail "usage: scripts/lint.sh [generated|rest]" ;;
esac
