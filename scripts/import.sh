#!/usr/bin/env bash
# Imports a dump in which one contract has SLOTS slots, starts the network on loopback, loads it and verifies it.
# Prints each step's time and each process's peak of memory. Needs Linux, GNU time, and 0.4 GB of disk in TMPDIR for each million slots.
#
#   scripts/import.sh SLOTS [FIRST_PORT]
set -euo pipefail
cd "$(dirname "$0")/.."
slots=$1 port=${2:-7100} work=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$work"' EXIT
go build -o "$work/" ./cmd/weft ./lab/largedump
cd "$work"
measure() { command time -f "$2: %e s, %U + %S s of CPU, %M KiB" "$@"; }

./largedump -slots "$slots" -accounts $((slots / 20)) >dump.jsonl
echo 127.0.0.1 >machines
measure ./weft init machines --import dump.jsonl --out net --dev-accounts --base-port $((port + 10)) --port "$port" \
	--sequencers 1 --relays 1 --gateways 1 --history 1 --groups 2 --replicas 1 | sed -n 1p
du -m dump.jsonl net/import/*
rm dump.jsonl

SECONDS=0
./weft up --cluster net/machines/127.0.0.1/cluster.json --machine 127.0.0.1 --dir data >up.log 2>&1 &
up=$!
until ./weft status --cluster net/cluster.json >/dev/null 2>&1; do
	kill -0 $up || { cat up.log; exit 1; }
	sleep 0.5
done
echo "start: $SECONDS s"
./weft bench --cluster net/cluster.json --workload hot-pool --rate 200 --duration 3s --verify=false | tail -n 5
measure ./weft verify --cluster net/cluster.json
measure ./weft backup --cluster net/cluster.json --to backup
for pid in $(pgrep -P $up); do
	echo "$(tr '\0' '\n' <"/proc/$pid/cmdline" | grep -m1 -oE '[a-z]+(-[0-9]+)+$') $(grep VmHWM "/proc/$pid/status")"
done
