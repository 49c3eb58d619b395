#!/usr/bin/env bash
# record-log.sh FILE BENCH_FLAGS...
# Runs "weft bench" on a new dev network, and saves that network's log for lab/forestage and lab/hoststage. For example:
#   scripts/record-log.sh peak.log --workload peak --senders 1000000 --contracts 60000 --rate 16000 --duration 40s
set -euo pipefail
log=$(realpath "$1")
cd "$(dirname "$0")/.."
shift
dir=$(mktemp -d)
go build -o "$dir/" ./cmd/weft ./lab/forestage
"$dir/weft" dev --dir "$dir/net" --port 0 --groups 8 --replicas 1 --gateways 3 --lanes 1 --forerunners 2 --rtt 2ms >"$dir/output" 2>&1 &
dev=$!
trap 'kill $dev; wait $dev; rm -rf "$dir"' EXIT
until grep -qs http:// "$dir/output"; do
	kill -0 $dev
	sleep 0.1
done
"$dir/weft" bench --dir "$dir/net" --seed 1 --verify=false --measure-r=false --state-checks 100 "$@"
"$dir/forestage" record "$dir/net/cluster.json" "$log"
