#!/usr/bin/env bash
# Breaks a network under load, one way after another: a fresh network for each row, one line for each event.
#
#   scripts/faults.sh [ROW...]    a ROW is a name or a pattern, such as 'pause-*'; by default all but long
#   scripts/faults.sh --list
#
# RATE     of hot-pool (default 5000), and DYNAMIC of dynamic (default 2000)
# DOWN     seconds for which the row long keeps a group down (default 600)
# SHAPE    flags for weft dev (default: --groups 8 --gateways 2)
# OUT      where each row's report is kept (default: a new folder under $TMPDIR)
# UNISWAP, TOOLS and WEFT as in tools.sh
set -euo pipefail
rate=${RATE:-5000} down=${DOWN:-600}
hot="--workload hot-pool --rate $rate --at 3s --for 10s"
dynamic="--workload dynamic --rate ${DYNAMIC:-2000} --at 3s --for 10s --duration 19s"

names=()
declare -A flags shapes
row() { names+=("$1") && flags[$1]=$2 shapes[$1]=${3:-}; }
row healthy "$hot --duration 15s --split cold"
for event in pause kill; do
	for group in cold token fee pool; do row "$event-$group" "$hot --duration 22s --split $group --event $event"; done
done
for event in kill pause slow; do row "host-$event" "$hot --duration 16s --split pool --event $event:host"; done
row leader "$hot --duration 10s --for 4s --event kill:leader"
row relay "$hot --duration 10s --for 4s --event kill:relay-0" "--relays 2"
row gateway "$hot --duration 10s --for 4s --event kill:gateway-0"
row overload "$hot --duration 16s --attack overload"
row burn "$hot --duration 15s --attack burn --attack-rate 100"
row scatter "$hot --duration 15s --attack scatter --attack-rate 1000"
row in-turn "$hot --duration 54s --every 18s --split cold --event pause,wipe:host,kill:leader --watch host"
for group in cold mint order-book factory dispatcher; do row "dynamic-$group" "$dynamic --split $group --event pause"; done
row long "$hot --senders 1000000 --for ${down}s --duration $((down + 60))s --split cold --event pause"
[ "${1:-}" != --list ] || { printf '%s\n' "${names[@]}"; exit; }

# shellcheck source=tools.sh
. "$(dirname "$0")/tools.sh"
out=${OUT:-$(mktemp -d)}
mkdir -p "$out"

# bench NAME FLAGS... leaves NAME.json and NAME.txt.
bench() {
	"$WEFT" bench --dir "$data" --uniswap "$UNISWAP" --json --verify=false --state-checks 20000 "${@:2}" >"$out/$1.json" 2>"$out/$1.txt"
}

# A single host's row is about everybody's wait, so it shows the worst second of all.
# shellcheck disable=SC2016
summary='
	def ms: if . == null then "inf" else round end;
	def counted($name): [.usage[].counters[$name] // 0] | add;
	. as $run | .events[] | [
		$row + (if ($run.events | length) > 1 then "/" + .name else "" end),
		(.worstDuringMs | ms), (.worstAfterMs | ms), (.freeDuringMs | ms), (.freeAfterMs | ms), ($run.worstP99Ms | ms), .othersFailed, .touchingFailed, .named,
		(.backlogMs | ms), (.longestGapMs | ms), ($run | counted("weft_host_recomputed_total")),
		"\($verdict): \($run.checked.receipts) checked, \($run.mismatches.count) wrong"
		+ (if $run.fellBehind then "; the generator was late" else "" end)
		+ (if $best > 0 then "; the pool kept \(100 * .touchingRate / $best | round)% of \($best) tx/s" else "" end)
		+ (if $row == "long" then [$run.usage[] | "; \(.role) \(.memoryMiB | map(tostring) | join(" ")) MiB"] | add else "" end)
	] | @tsv'
columns() { awk -F'\t' '{ printf "%-20s", $1; for (i = 2; i < NF; i++) printf " %8s", $i; print "  " $NF }'; }

measure() (
	# shellcheck disable=SC2086
	start_weft ${SHAPE:---groups 8 --gateways 2} ${shapes[$1]}
	best=0 more=() verdict=ok
	if [ "$1" = overload ]; then
		bench best --workload swaps --window 2000 --rate 10000 --duration 6s || exit
		best=$(jq '.rate | round' "$out/best.json")
		more=(--attack-rate $((3 * best)))
	fi
	# shellcheck disable=SC2086
	bench "$1" ${flags[$1]} "${more[@]}" || verdict=FAILED
	[ -s "$out/$1.json" ] || exit
	jq -r --arg row "$1" --arg verdict $verdict --argjson best "$best" "$summary" "$out/$1.json" | columns
	[ $verdict = ok ]
)

echo "Times are in ms. A p99 is that of the worst second: of the others and the free ones among them, during and after the event, and of all. Reports: $out"
printf 'row\tothers:\t\tfree:\t\tall\trefused:\t\t\tbacklog\tgap\trecomp.\tcheck\n\tduring\tafter\tduring\tafter\t\tothers\ttouching\tnamed\t\t\t\t\n' | columns
status=0
for name in "${names[@]}"; do
	wanted=$([ $# = 0 ] && [ "$name" != long ] && echo yes || true)
	for pattern in "$@"; do
		# shellcheck disable=SC2053
		[[ $name != $pattern ]] || wanted=yes
	done
	[ -z "$wanted" ] || measure "$name" || { status=1 && echo "$name failed: $(tail -1 "$out/$name.txt")"; }
done
exit $status
