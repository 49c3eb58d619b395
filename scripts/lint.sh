#!/usr/bin/env bash
# Checks the code's form: gofmt, go vet, staticcheck, and that generated files are current.
# It regenerates those in place, so after a failure they only need committing.
set -euo pipefail
cd "$(dirname "$0")/.."

files() { git ls-files --cached --others --exclude-standard --deduplicate "$@" | while read -r f; do [ ! -f "$f" ] || echo "$f"; done; }
fail() { echo "$1" >&2 && exit 1; }

unformatted=$(files '*.go' | xargs "$(go env GOROOT)/bin/gofmt" -l)
[ -z "$unformatted" ] || fail "not formatted: $unformatted"

generated() { files '*_gen.go' lab/contracts/artifacts | sort | xargs cksum; }
before=$(generated)
packages=./...
if ! command -v npm >/dev/null; then
	echo "there is no npm, so the contracts' artifacts are not checked" >&2
	packages=./internal/...
fi
output=$(go generate "$packages" 2>&1) || fail "$output"
stale=$(diff <(echo "$before") <(generated) | awk '/^>/ { print $4 }') || fail "not current, and now regenerated: $stale"

go vet -tags slow ./...
go tool staticcheck -tags slow ./...
