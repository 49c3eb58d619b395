#!/usr/bin/env bash
# The loads that set versions of Weft, anvil and geth side by side on one machine. Run it for each in turn, at least three times.
# This tree's weft bench makes every load, so each gets the same transactions.
#
#   [NODES=PROGRAM] scripts/versus.sh SUITE...
#
# saturated   hot-pool, market and peak, with 8,000 transactions in flight
# light       hot-pool at 2,000 tx/s
# ladders     hot-pool and market at rising rates
# protocols   the eight protocols, dynamic and busy-sender, with 4,000 in flight; or those that WORKLOADS names
# awkward     full-bundles at 2,400 tx/s; cold-drops and makers at 10,000; or those that WORKLOADS names
# interfaces  lab/interfaces
# small       hot-pool on the least state, where anvil and geth are fastest, at rising rates
# anvil, geth the same on those
#
# Weft has 8 groups, 2 gateways, a lane and 2 ms for each round trip, and starts cold. With FIRST_VERSION=1 it has
# no lane and no added round trip, and starts warm, since the first version can do no other. The rest as in tools.sh.
#
# A line has the workload, the rate offered, the rate carried, p50 and p99 in ms, the nodes' CPU for each transaction, and
# the share of void attempts. It ends in "ok" if nothing failed, and every receipt was checked and right.
set -euo pipefail
scripts=$(dirname "$0")
usage() {
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
}
[ $# -gt 0 ] || usage
# shellcheck source=tools.sh
. "$scripts/tools.sh"
export WEFT UNISWAP SHAPE='--groups 8 --gateways 2' LIMIT=${LIMIT:-120}
cold='' least='--senders 1000 --contracts 100'
[ -n "${FIRST_VERSION:-}" ] || SHAPE+=' --lanes 1 --rtt 2ms' cold=--cold

# offer NODE WORKLOAD RATES DURATION [FLAGS...]
offer() {
	local flags="--seed 1 --state-checks 1000 --patience 10s --measure-r=false ${*:5}"
	[ "$1" != weft ] || flags+=" $cold"
	FLAGS=$flags DURATION=$4 "$scripts/peers.sh" "$1" "$2" "$3" |
		sed -E "s/^[a-z]+, offered ([0-9]*), load average [0-9.]+: /$2 \\1: /
			s/: (([0-9]+) µs, ([^ ]+) void; )?$2: ([0-9]+) tx.s, p50 ([^ ]+) ms, p99 ([^ ]+) ms.*, ([0-9]+ failed)/: \\4 \\5 \\6 \\2µs \\3 \\7/
			s/ µs  / /; s/ 0 failed, [1-9][0-9]* checked, 0 mismatches$/ ok/"
}

# saturate NODE WORKLOAD COUNT WINDOW [FLAGS...] sends about COUNT transactions, as fast as they are answered.
saturate() { offer "$1" "$2" $(($3 / 10)) 10s --window "${@:4}" | sed -E 's/ [0-9]+:/ max:/'; }

# climb NODE RATE... gives each rate a new node, until p99 is over 300 ms.
climb() {
	local rate line
	for rate in "${@:2}"; do
		line=$(offer "$1" hot-pool "$rate" 4s "$least")
		echo "$line"
		awk '{ exit !($5 + 0 > 0 && $5 + 0 <= 300) }' <<<"$line" || break
	done
}

do_saturated() { for workload in ${WORKLOADS:-hot-pool market peak}; do saturate weft "$workload" 250000 8000; done; }
do_light() { offer weft hot-pool 2000 8s; }

do_ladders() {
	offer weft hot-pool 12000,16000,20000,24000,28000,32000 4s
	offer weft market 8000,12000,16000,20000,24000 4s --old-slots 100000
}

do_protocols() {
	local -A counts=([entry-point]=10000 [aave-v3]=20000 [uniswap-v3]=20000 [nft-drops]=20000)
	for workload in ${WORKLOADS:-uniswap-v3 order-books nft-drops vaults arbitrage-bots aave-v3 exchange-safes entry-point dynamic busy-sender}; do
		saturate weft "$workload" "${counts[$workload]:-30000}" 4000 --old-slots 50000
	done
}

do_awkward() {
	local -A rates=([full-bundles]=2400 [entry-point]=2400)
	for workload in ${WORKLOADS:-full-bundles cold-drops makers}; do
		offer weft "$workload" "${rates[$workload]:-10000}" 7s --old-slots 50000
	done
}

do_small() {
	if [ -n "${FIRST_VERSION:-}" ]; then
		climb weft 1000 2000 4000 6000 8000
	else
		offer weft hot-pool 8000,16000,24000,32000 4s "$least"
	fi
}

do_anvil() { climb anvil 3000 4000 5000 6000 8000; }

# It carries a little more in the large blocks of a backlog.
do_geth() {
	climb geth 1000 1500 2000 3000
	saturate geth hot-pool 12000 4000 "$least"
}

# A line has the interface, the size and the clients, then the calls a second, and p50 and p99 in ms.
do_interfaces() (
	# shellcheck disable=SC2086
	start_weft $SHAPE
	go test -C "$scripts/.." ./lab/interfaces -bench . -benchtime 0.5s -rpc "$(grep -om1 'http://[0-9.:]*' "$data/output" | head -1)" |
		awk '/ns\/op/ { gsub(/Benchmark|size=|clients=|-[0-9]+$/, "", $1); printf "%s: %.0f %.1f %.1f\n", $1, 1e9 / $3, $5, $7 } /FAIL/'
)

for suite in "$@"; do declare -F "do_$suite" >/dev/null || usage; done
for suite in "$@"; do
	began=$SECONDS
	"do_$suite"
	echo "^ $suite, in $((SECONDS - began)) s"
done
