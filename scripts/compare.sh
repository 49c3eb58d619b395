#!/usr/bin/env bash
# Finds the highest rate that anvil, geth --dev and Weft each hold, taking them in turn at every rate.
# A rate holds if p99 is within 100 ms, nothing failed, and every answer was right. Every run is shown.
#
#   scripts/compare.sh [WORKLOAD...]    by default hot-pool, the four parts of dynamic, and one-sender
#
# The peers get the small state on which they are fastest, and anvil, if it missed by under a second, a try with other blocks.
# Weft gets 100,000 senders and 1,000 contracts, and one try.
#
# BUDGET    seconds for all of it, once everything is installed (default 640); a + marks a ladder that was not finished
# DURATION  of each run (default 4s)
# The rest as in peers.sh.
set -euo pipefail
declare -A ladders=(
	[hot-pool]="2000 4000 6000 8000 12000 15000"
	[mint]="2000 4000 6000 8000"
	[order-book]="2000 4000 6000 8000"
	[factory]="1000 2000 4000 6000"
	[dispatcher]="2000 4000 8000 12000"
	[one-sender]="2500 4000 8000 12000"
)
[ $# -gt 0 ] || set -- hot-pool mint order-book factory dispatcher one-sender
# shellcheck source=tools.sh
. "$(dirname "$0")/tools.sh"
export WEFT UNISWAP DURATION=${DURATION:-4s} LIMIT=${LIMIT:-20}
peers=$(dirname "$0")/peers.sh nodes=(anvil geth weft) small="--senders 1000 --contracts 100"
for node in "${nodes[@]}"; do "$peers" "$node" install; done

# try NODE WORKLOAD RATE shows a run, and succeeds if it held. It leaves the run in $line.
try() {
	line=$("$peers" "$@")
	echo "$line${BLOCK:+ (blocks of $BLOCK s)}"
	[[ $line =~ p99\ ([0-9]+)\.([0-9])\ ms.*\ 0\ failed,.*\ 0\ mismatches$ ]] && ((BASH_REMATCH[1] * 10 + BASH_REMATCH[2] <= 1000))
}

holds() {
	case $1 in
	anvil) FLAGS=$small BLOCK=0.04 try "$@" || { [[ $line =~ p99\ [0-9]{1,3}\. ]] && FLAGS=$small BLOCK=0.06 try "$@"; } ;;
	geth) FLAGS=$small try "$@" ;;
	weft) try "$@" ;;
	esac
}

SECONDS=0 left=$# table=$(printf '%-12s' held; printf ' %8s' "${nodes[@]}")
for workload in "$@"; do
	deadline=$((SECONDS + (${BUDGET:-640} - SECONDS) * 3 / (2 * left + 1))) left=$((left - 1))
	declare -A held=([anvil]=none [geth]=none [weft]=none) climbing=([anvil]=+ [geth]=+ [weft]=+)
	for rate in ${ladders[$workload]:-${ladders[hot-pool]}}; do
		for node in "${nodes[@]}"; do
			[ -n "${climbing[$node]}" ] && ((SECONDS < deadline)) || continue
			if holds "$node" "$workload" "$rate"; then held[$node]=$rate; else climbing[$node]=; fi
		done
	done
	table+=$(printf '\n%-12s' "$workload"; for node in "${nodes[@]}"; do printf ' %8s' "${held[$node]}${climbing[$node]}"; done)
done
printf '\n%s\nin %d s\n' "$table" $SECONDS
