#!/usr/bin/env bash
# Runs the slow tests: those in files with the build tag "slow", which start whole networks of real processes.
#
#   scripts/slow.sh [PATTERN]    only those whose "PACKAGE TEST" matches, as in: scripts/slow.sh 'cases/log|Indexers'
#
# Many of them give a node some seconds to do something. So each has four cores to itself, and they don't starve each other.
set -euo pipefail
cd "$(dirname "$0")/.."

cores_each=4
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

grep -rlE --include='*_test.go' --exclude-dir=node_modules '^//go:build (.* )?slow( |$)' . | sort | while read -r file; do
	sed -nE "/^func TestMain\(/d; s|^func (Test\w+)\(.*|$(dirname "$file") \1|p" "$file"
done | grep -E "${1:-.}" >"$work/tests"

for package in $(cut -d' ' -f1 "$work/tests" | sort -u); do
	mkdir -p "$work/$package"
	go test -tags slow -c -o "$work/$package/test" "$package"
done
go build -o "$work/" ./cmd/... # so that the tests find them in the build cache

# One line for each test that may run at once, with its cores.
taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done |
	xargs -n "$cores_each" | tr ' ' , | awk -F, -v n="$cores_each" 'NR == 1 || NF == n' >"$work/cores"

run() {
	local package=$1 name=$2 output="$work/$1/$2.out" began=$SECONDS verdict=passed note=
	if ! (cd "$package" && taskset -c "$(sed -n "$((slot + 1))p" "$work/cores")" "$work/$package/test" -test.v -test.timeout=15m -test.run "^$name\$") >"$output" 2>&1 ||
		! grep -qE -e "--- (PASS|SKIP): $name " "$output"; then # a process also ends well if it ran no test
		verdict=failed
		echo "$output" >>"$work/failures"
	elif grep -q "^--- SKIP: $name " "$output"; then
		verdict=skipped note=$(sed -nE '2s/^ *\S+: /: /p' "$output")
	elif grep -q -e "--- SKIP: $name/" "$output"; then
		note=", but skipped $(grep -c -e "--- SKIP: $name/" "$output") of its cases"
	fi
	echo "$verdict $package $name ($((SECONDS - began)) s)$note"
}
export -f run
export work

touch "$work/failures"
xargs -L 1 -P "$(wc -l <"$work/cores")" --process-slot-var=slot bash -c 'run "$@"' run <"$work/tests" | tee "$work/verdicts"
xargs -r tail -v -n 150 <"$work/failures"
awk '{ n[$1]++ } END { printf "%d passed, %d failed, %d skipped\n", n["passed"], n["failed"], n["skipped"] }' "$work/verdicts"
[ ! -s "$work/failures" ]
