#!/usr/bin/env bash
# Measures Weft on separate machines that share only a copy of this tree, with its bin/. Each machine runs its own part.
#
# Where there is Go and npm, before the tree is copied:
#   cluster.sh build                          bin/weft, and the workloads' bytecode
#   cluster.sh lay-out sequencers HOST... gateways HOST... hosts HOST... [lanes HOST...] [forerunners HOST...] [relays HOST...] [history HOST...] [-- FLAGS of weft init]
# On each machine that was laid out; HOST is its own name, and DATA a folder of its own:
#   cluster.sh start HOST DATA                starts its nodes, or those of them that are down, and waits until they are ready
#   cluster.sh restart DATA TARGET            such as role:gateway,role:lane for a cold start
#   cluster.sh profile DATA OUT [SECONDS]     CPU and heap profiles, goroutines, metrics and logs of its busiest nodes
#   cluster.sh stop DATA [wipe]
# On a machine that makes load:
#   cluster.sh status                         the health of the whole network
#   cluster.sh load [table] FLAGS...          weft bench; it checks every answer. With --generators N, N-1 others run:
#   cluster.sh join HOST                      a share of the load that HOST makes
#   cluster.sh check                          weft verify, which needs a retention longer than the network's life
#
# WEFT  the binary (default: bin/weft)     CONF  the layout (default: bin/cluster)
# ZONES how many zones there are; the machines of each role go to them in turn (default: 3)
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
weft=${WEFT:-$root/bin/weft} conf=${CONF:-$root/bin/cluster} bytecode=$root/bin/bytecode
file=$conf/cluster.json

usage() {
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
}

do_build() {
	go build -C "$root" -o "$weft" ./cmd/weft
	mkdir -p "$bytecode"
	cp -u "$("$weft" bench fetch)" "$bytecode"
	[ -d "$bytecode/node_modules" ] && return
	# Of Uniswap V2, for the workloads on the project's own contracts, only the built artifacts are kept.
	local scratch
	scratch=$(mktemp -d)
	npm install --silent --ignore-scripts --prefix "$scratch" @uniswap/v2-core @uniswap/v2-periphery
	(cd "$scratch" && cp --parents node_modules/@uniswap/v2-*/build/UniswapV2*.json "$bytecode")
	rm -rf "$scratch"
}

do_lay-out() {
	local role='' word names=()
	local -A roles count=([relay]=0 [lane]=0)
	while [ $# -gt 0 ] && word=$1 && shift && [ "$word" != -- ]; do
		case $word in
		sequencers | relays | gateways | lanes | forerunners | hosts | history) role=${word%s} ;;
		*)
			[ -n "$role" ] || usage
			[ -n "${roles[$word]:-}" ] || names+=("$word") roles[$word]=" zone=z$((${count[$role]:-0} % ${ZONES:-3}))"
			roles[$word]+=" $role" count[$role]=$((${count[$role]:-0} + 1))
			;;
		esac
	done
	[ -n "${count[sequencer]:-}" ] && [ -n "${count[gateway]:-}" ] && [ -n "${count[host]:-}" ] || usage
	[ ! -f "$file" ] || rm -r "$conf" # an earlier layout
	for word in "${names[@]}"; do echo "$word${roles[$word]}"; done |
		"$weft" init - --out "$conf" --dev-accounts --retention 2m \
			--sequencers "${count[sequencer]}" --relays "${count[relay]}" --gateways "${count[gateway]}" --lanes "${count[lane]}" "$@" |
		sed -n '1,/^JSON-RPC/p'
	sed -i '1a\  "openProfiles": true,' "$file" # for do_profile
}

# nodes DATA prints the name and the ops address of each node that runs here.
nodes() { "$weft" up status --dir "$1" | awk '$2 == "running" { print $1, $4 }'; }

# get ADDRESS PATH prints what a node serves, with nothing but bash. It asks in HTTP 1.0, so the body is not chunked.
get() {
	local line
	{
		printf 'GET %s HTTP/1.0\r\n\r\n' "$2" >&3
		while read -r line <&3 && [ "$line" != $'\r' ]; do :; done
		cat <&3
	} 3<>"/dev/tcp/${1%:*}/${1##*:}"
}

await_ready() {
	local name ops why deadline=$((SECONDS + 120))
	while read -r name ops; do
		until why=$(get "$ops" /readyz 2>/dev/null) && [ "$why" = ok ]; do
			((SECONDS < deadline)) || { echo "$name is not ready: ${why:-no answer}; see $1/logs/$name.log" >&2 && exit 1; }
			sleep 0.2
		done
	done < <(nodes "$1")
	echo "$(nodes "$1" | wc -l) nodes are ready"
}

do_start() {
	[ $# -eq 2 ] || usage
	if ! "$weft" up start all --dir "$2" >/dev/null 2>&1; then
		mkdir -p "$2"
		nohup "$weft" up --cluster "$file" --machine "$1" --dir "$2" >"$2/up.log" 2>&1 </dev/null &
		echo $! >"$2/up.pid"
		until "$weft" up status --dir "$2" >/dev/null 2>&1; do
			kill -0 $! 2>/dev/null || { cat "$2/up.log" >&2 && exit 1; }
			sleep 0.1
		done
	fi
	await_ready "$2"
}

do_restart() {
	[ $# -eq 2 ] || usage
	"$weft" up kill "$2" --dir "$1" >/dev/null
	"$weft" up start "$2" --dir "$1" >/dev/null
	await_ready "$1"
}

do_stop() {
	[ $# -eq 1 ] || [ "${2:-}" = wipe ] || usage
	if "$weft" up status --dir "$1" >/dev/null 2>&1; then # so the process id is still the launcher's
		kill "$(cat "$1/up.pid")"
		flock "$1/launcher.lock" true
	fi
	[ $# -eq 1 ] || rm -rf "$1/nodes" "$1/logs"
}

# It takes the three nodes that have used the most CPU so far, of each role: a machine may have a hundred hosts.
do_profile() {
	[ $# -eq 2 ] || [ $# -eq 3 ] || usage
	local name ops out=$2 seconds=${3:-10}
	mkdir -p "$out"
	while read -r _ name ops; do
		(
			get "$ops" "/debug/pprof/profile?seconds=$seconds" >"$out/$name.cpu.pprof"
			get "$ops" /debug/pprof/heap >"$out/$name.heap.pprof"
			get "$ops" '/debug/pprof/goroutine?debug=1' >"$out/$name.goroutines.txt"
			get "$ops" /metrics >"$out/$name.metrics.txt"
			tail -n 2000 "$1/logs/$name.log" >"$out/$name.log"
		) &
	done < <(nodes "$1" | while read -r name ops; do
		echo "$(get "$ops" /metrics | awk '$1 == "process_cpu_seconds_total" { print $2 }') $name $ops"
	done | sort -gr | awk '{ split($2, words, "-") } ++taken[words[1]] <= 3')
	# The machine's own load, which includes the kernel's work and what its neighbours steal.
	{ head -1 /proc/stat && sleep "$seconds" && head -1 /proc/stat; } | awk '
		NR == 1 { split($0, before); next }
		{ for (i = 2; i <= 9; i++) all += $i -= before[i] }
		END { printf "user %.0f%%, system %.0f%%, interrupts %.0f%%, stolen %.0f%%, idle %.0f%%\n",
			100 * ($2 + $3) / all, 100 * $4 / all, 100 * ($7 + $8) / all, 100 * $9 / all, 100 * ($5 + $6) / all }' | tee "$out/machine.txt"
	wait
}

do_status() { "$weft" status --cluster "$file" "$@"; }
do_check() { "$weft" verify --cluster "$file" "$@"; }
do_load() { "$weft" bench "$@" --cluster "$file" --cache "$bytecode" --uniswap "$bytecode"; }
do_join() {
	[ $# -eq 1 ] || usage
	[[ $1 == *:* ]] || set -- "$1:7050"
	"$weft" bench join "$1" --cluster "$file" --cache "$bytecode"
}

declare -F "do_${1:-}" >/dev/null || usage
"do_$1" "${@:2}"
