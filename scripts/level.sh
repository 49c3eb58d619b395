#!/usr/bin/env bash
# Loads a dev network for many times its retention, and shows whether each role's disk and memory level off.
#
#   scripts/level.sh OUT        writes OUT/samples.tsv, OUT/level.svg and the logs, and prints a table
#
# WEFT       the weft binary (default: built from this tree)
# MINUTES    of load (default 30)
# RETENTION  default 30s
# FLAGS      for weft bench. The default's live state is bounded: 500 senders times 100 contracts
set -euo pipefail
[ $# -eq 1 ] || { sed -n '2,9s/^# \?//p' "$0" >&2; exit 2; }
out=$1 here=$(dirname "$0") net=$1/net
mkdir "$out"
[ -n "${WEFT:-}" ] || go build -C "$here/.." -o "${WEFT:=$(realpath "$out")/weft}" ./cmd/weft

"$WEFT" dev --dir "$net" --groups 3 --port 0 --retention "${RETENTION:-30s}" >"$out/dev.log" 2>&1 &
trap 'kill $(jobs -p); wait; rm -rf "$net/nodes"' EXIT
until grep -q '^Ready' "$out/dev.log"; do kill -0 $! && sleep 0.2; done

# shellcheck disable=SC2086 # FLAGS are words
"$WEFT" bench --dir "$net" --duration "${MINUTES:-30}m" --check-live --verify=false \
	${FLAGS:---workload hot-pool --senders 500 --contracts 100 --rate 1000 --calls 50} >"$out/bench.log" 2>&1 &
bench=$!

# A line for each node: second, name, and the bytes of its disk and of its resident memory.
sample() {
	"$WEFT" dev status --dir "$net" | while read -r name state _ ops dir; do
		[ "$state" = running ] || continue
		disk=$(du -sB1 "$dir" 2>/dev/null | cut -f1 || true) # files come and go
		memory=$(curl -sf "http://$ops/metrics" | awk '$1 == "process_resident_memory_bytes" { printf "%.0f", $2 }')
		printf '%s\t%s\t%s\t%s\n' "$1" "$name" "$disk" "$memory"
	done
}
SECONDS=0
while ((SECONDS < ${MINUTES:-30} * 60)) && kill -0 $bench 2>/dev/null; do
	sample $SECONDS >>"$out/samples.tsv"
	sleep 7 # so as not to beat with the nodes' own rounds
done
wait $bench
tail -1 "$out/bench.log"
awk -v picture="$out/level.svg" -f "$here/level.awk" "$out/samples.tsv"
