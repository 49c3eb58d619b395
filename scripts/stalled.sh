#!/usr/bin/env bash
# Shows that the tests on the fake clock do not depend on the machine. It runs each of them several times, with every
# core busy, and with the test's processes stopped for 2 s in every 2.3.
#
#   scripts/stalled.sh [RUNS [PATTERN]]    10 runs by default, of the tests whose "FOLDER TEST" matches
#
# Each test is stopped at its own moments, and many run at once, so the cores still do a full share of work.
# A run that fails leaves its output in a temporary folder, whose path is printed.
set -euo pipefail
cd "$(dirname "$0")/.."
runs=${1:-10} pattern=${2:-.}
work=$(mktemp -d -t weft-stalled-XXXXXX)
export work

git grep --untracked -oE 'clocktest\.Run\(t, Test\w+' -- '*_test.go' |
	sed -E 's|/[^/]*:.*, | |' | grep -E "$pattern" >"$work/tests"
for folder in $(cut -d' ' -f1 "$work/tests" | uniq); do
	go test -tags slow -c -o "$work/${folder//\//_}.test" "./$folder"
done

run_stalled() {
	local run=$1 folder=$2 test=$3
	local output="$work/$test-$run.txt"
	cd "$folder"
	set -m # the test and its children get a process group
	"$work/${folder//\//_}.test" -test.run "^$test\$" -test.timeout 1h >"$output" 2>&1 &
	local group=$!
	set +m
	trap 'kill -KILL -- -$group' INT TERM
	while sleep 0.3 && kill -STOP -- -$group 2>/dev/null; do
		sleep 2
		kill -CONT -- -$group 2>/dev/null
	done
	if wait $group; then
		echo "ok $run $folder $test" >>"$work/results" && rm "$output"
	else
		echo "FAIL $run $folder $test: $output" | tee -a "$work/results"
	fi
}
export -f run_stalled

trap 'kill $(jobs -p); rm "$work"/*.test' EXIT
for _ in $(seq "$(nproc)"); do nice -n 19 sh -c 'while :; do :; done' & done

echo "running $(wc -l <"$work/tests") tests $runs times each, in $work"
for run in $(seq "$runs"); do shuf "$work/tests" | sed "s/^/$run /"; done |
	xargs -P $((16 * $(nproc))) -L 1 bash -c 'run_stalled "$@"' -
cut -d' ' -f1 "$work/results" | sort | uniq -c
! grep -q ^FAIL "$work/results"
