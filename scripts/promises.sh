#!/usr/bin/env bash
# The check of the promises on separate machines: real contracts, a hostile team and a noisy one, through faults and an upgrade.
# The scenario all-at-once of lab/promises has the same faults on one machine.
#
#   promises.sh build                  weft, the release after it, lab/promises and the workloads' bytecode, into BIN
#   promises.sh loopback [DATA]        a rehearsal of all that follows on this machine, after build
# Lay the network out as cluster.sh says, with WEFT=BIN/weft, CONF and "-- --groups 4 --retention 20s --trusted-proxy CLIENTS".
# CLIENTS is the address or network of the machines that make load, whose API keys travel without TLS. Then:
#   promises.sh start HOST DATA        on each machine: starts its nodes, or those that are down
#   promises.sh faults HOST DATA AT    on each machine: its part of the faults below, from the Unix time AT
#   promises.sh client OUT AT          on one more: sets up, loads, switches to the new rules, and judges the record
# For faults of your own, such as partitions and losses of power:
#   promises.sh record OUT AT FLAGS... only the load and the judge; the flags are those of lab/promises
#   promises.sh lane DATA              on the machine of the named lane, if that has work in flight, succeeds and prints its name
# Beside weft bench at full rate, on any network that cluster.sh has started (with CONF=bin/cluster). They need only weft and promises in BIN, and take 290 s:
#   promises.sh peak-faults HOST DATA AT GROUP   on each machine; GROUP has bench's pool. Cut a zone off yourself, from second 105 to 125
#   promises.sh peak-client OUT AT GROUP         on one more: records its own clients, and judges them
#   promises.sh struck OUTPUT...                 afterwards, with what every machine has printed: fails if a fault struck no node anywhere
#
# BIN    default: bin/check             PORT    the first on loopback (32000)      LEAD  the seconds for the set-up on loopback (30)
# SCALE  of the usual clients' load (1) MARKET  the rate of WORKLOAD (500), which is market unless it is set
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
bin=${BIN:-$root/bin/check}
export CONF=${CONF:-$bin/cluster}
file=$CONF/cluster.json
seconds=100 noisy_gas=2000000

do_build() {
	local scratch newest compat=internal/model/compat/compat.go order=internal/sequencer/order/order.go
	scratch=$(mktemp -d)
	cd "$root"
	go build -o "$bin/" ./cmd/weft ./lab/promises
	# The next release is that of lab/upgrade: under its rules the participant with the lowest number leads an entry.
	newest=$(sed -n 's/.*rules", Span{[0-9]*, \([0-9]*\)}.*/\1/p' $compat)
	sed "s/rules\", Span{[0-9]*, $newest}/rules\", Span{$newest, $((newest + 1))}/" $compat >"$scratch/compat.go"
	sed "s/e.Groups\[0\], e.Groups\[lead\] = /if m.head.Rules > $newest { lead = slices.Index(e.Groups, slices.Min(e.Groups)) }; &/" $order >"$scratch/order.go"
	if cmp -s $compat "$scratch/compat.go" || cmp -s $order "$scratch/order.go"; then echo "the next release's edits no longer apply" >&2 && exit 1; fi
	echo "{\"Replace\": {\"$root/$compat\": \"$scratch/compat.go\", \"$root/$order\": \"$scratch/order.go\"}}" >"$scratch/overlay.json"
	go build -overlay "$scratch/overlay.json" -ldflags "-X weft.dev/weft/internal/platform/release.version=next" -o "$bin/weft-next" ./cmd/weft
	rm -r "$scratch"
	mkdir -p "$bin/bytecode" && cp -u "$("$bin/weft" bench fetch)" "$bin/bytecode"
}

# Nodes run from a copy in DATA, which the upgrade replaces.
install() { cp "$1" "$2/weft.new" && sync "$2/weft.new" && mv "$2/weft.new" "$2/weft" && sync "$2"; }

do_start() {
	mkdir -p "$2"
	[ -x "$2/weft" ] || install "$bin/weft" "$2"
	WEFT=$2/weft "$root/scripts/cluster.sh" start "$1" "$2"
}

# of_gateways FIELD lists that address of each gateway.
of_gateways() { awk -F'"' -v field="$1" '$2 == "role" { role = $4 } $2 == field && role == "gateway" { print $4 }' "$file"; }

metrics() { timeout 1 bash -c 'exec 3<>"/dev/tcp/${0%:*}/${0##*:}" && printf "GET /metrics HTTP/1.0\r\n\r\n" >&3 && cat <&3' "$1" 2>/dev/null; }

# unfinished OPS prints how many attempts a node's lane has under way, and fails unless that is the named lane.
unfinished() {
	metrics "$1" | awk '$1 == "weft_lane_named" { named = $2 } $1 == "weft_lane_unfinished" { work = $2 } END { print work + 0; exit !named }'
}

do_lane() {
	local name ops work
	while read -r name ops; do
		unfinished "$ops" >/dev/null || continue
		sleep 0.3 # for the others to have looked, or the next lane would be taken too
		for _ in {1..20}; do
			work=$(unfinished "$ops") && ((work > 0)) || continue
			echo "$(date +%s.%N) $name is the lane, and has $work attempts under way" >&2
			echo "$name"
			return
		done
	done < <("$bin/weft" up status --dir "$1" | awk '/^(gateway|lane)/ && $2 == "running" { print $1, $4 }')
	return 1
}

# at SECOND waits until so long after the load's start.
at() { second=$1 && sleep "$(awk -v due=$((start + $1)) -v now="$(date +%s.%N)" 'BEGIN { print (due > now ? due - now : 0) }')"; }

# aim ACTION and hit ACTION TARGET print what do_struck reads.
aim() { echo "second $second: aims to $1"; }
hit() { echo "second $second: did $1 $2, on $host at $(date +%s.%N)"; }

# act ACTION TARGET... does it to those of the targets that are on this machine.
act() {
	local target is_fault=true
	if [ "$1" = start ] || [ "$1" = resume ]; then is_fault=false; else aim "$1"; fi
	for target in "${@:2}"; do
		if "$bin/weft" up "$1" "$target" --dir "$data" >/dev/null 2>&1 && $is_fault; then hit "$1" "$target"; fi
	done
}

# No machine can tell that by itself, since a fault's victim may be on any.
do_struck() {
	awk '$1 == "second" && $3 == "aims" { aimed[$2 " " $5]; aims++ } $1 == "second" && $3 == "did" { did[$2 " " $4] }
		END {
			for (fault in aimed) if (!(fault in did)) { print "second " fault " struck nothing"; missed = 1 }
			if (!aims) print "that output has no fault"
			exit missed || !aims
		}' "$@"
}

to_lane() {
	local name
	if name=$(do_lane "$data"); then act "$1" "$name"; fi
}

to_leader() { if compgen -G "$data/nodes/sequencer-*" >/dev/null; then act "$1" leader; fi; }

# running TARGET prints the name, process id and ops address of each of its nodes that runs on this machine.
running() { { "$bin/weft" up status "$1" --dir "$data" 2>/dev/null || true; } | awk '$2 == "running" { print $1, $3, $4 }'; }

# lanes_with GAUGE names this machine's lanes, standbys too, whose weft_lane_GAUGE is above zero.
lanes_with() {
	local name ops
	while read -r name _ ops; do
		if metrics "$ops" | awk -v gauge="weft_lane_$1" '$1 == gauge { n = $2 } END { exit !n }'; then echo "$name"; fi
	done < <(running role:lane,role:gateway)
}

# starve NAME STOPPED RUNNING UNTIL stops a node and lets it run, for so many seconds in turn, until that second. weft up would be too slow for that.
starve() {
	local pid
	aim starve
	read -r _ pid _ < <(running "$1") || return 0
	hit starve "$1"
	while ((EPOCHSECONDS < start + $4)) && kill -STOP "$pid"; do sleep "$2" && kill -CONT "$pid" && sleep "$3"; done
}

# copy and put_back keep nodes' folders as they are now, and return to them.
copy() {
	local name
	for name in "$@"; do
		[ -d "$data/nodes/$name" ] || continue
		rm -rf "$data/old-$name"
		act pause "$name" && cp -a "$data/nodes/$name" "$data/old-$name" && act resume "$name"
	done
}

put_back() {
	local name
	for name in "$@"; do
		[ -d "$data/old-$name" ] || continue
		act wipe "$name" && cp -a "$data/old-$name" "$data/nodes/$name" && act start "$name"
	done
}

do_faults() {
	host=$1 data=$2 start=$3 started=$(starts "$2")
	local old=(sequencer-1 relay-0 history-0 host-1-0 host-2-1) empty=(sequencer-2 history-1 host-0-0 host-3-1) turn
	turn=$(find "$CONF/machines" -mindepth 1 -maxdepth 1 | sort | awk -v own="$CONF/machines/$host" '$0 == own { n = NR - 1 } END { print int(14 * n / NR) }')
	at 2 && copy "${old[@]}"
	at 4 && act pause group:1
	at 12 && act resume group:1
	at 16 && act kill group:2
	at 24 && act start group:2
	at 28 && to_lane kill
	at 31 && act start role:gateway role:lane
	at 34 && to_lane pause
	at 39 && act resume role:gateway role:lane
	at 42 && to_lane kill && to_leader kill
	at 45 && act start role:gateway role:lane role:sequencer
	at 48 && act wipe "${empty[@]}" && act start "${empty[@]}"
	at 54 && put_back "${old[@]}"
	at 59 && to_leader pause
	at 62 && act resume role:sequencer
	at $((64 + turn)) && install "$bin/weft-next" "$data" && act kill all && act start all
	at 84 && put_back host-1-0 history-0 && to_lane kill # those disks are from before the switch
	at 87 && act start role:gateway role:lane
	at 91 && act kill all
	at 92 && act start all
	at $seconds && check_nodes
}

# starts DATA counts how often weft up has started nodes by itself, as it does after a crash.
starts() { grep -c '^Started ' "$1/up.log" || true; }

check_nodes() {
	if (($(starts "$data") > started)); then tail "$data/up.log" && echo "$host: a node has ended by itself" && return 1; fi
	if "$bin/weft" up status --dir "$data" | grep -v ' running \|^NAME'; then echo "$host: those nodes are not running" && return 1; fi
	! grep -H -A12 '^panic\|^fatal error\|a call crashed\|put in quarantine\|has forked' "$data"/logs/*.log
}

do_peak-faults() {
	host=$1 data=$2 start=$3 started=$(starts "$2")
	local old=(host-2-1 host-3-2) empty=(sequencer-2 relay-0 host-1-0 "host-$4-0") victims
	at 1 && copy "${old[@]}"
	at 5 && act pause group:1
	at 15 && act resume group:1
	at 22 && act pause "group:$4"
	at 32 && act resume "group:$4"
	# Each machine looks for a role's holder a second early, or a slow one would strike the successor too.
	at 61 && mapfile -t victims < <(lanes_with named)
	at 62 && act kill "${victims[@]}"
	at 67 && act start role:gateway role:lane
	at 73 && mapfile -t victims < <(running leader | cut -d' ' -f1)
	at 74 && act kill "${victims[@]}"
	at 77 && act start role:sequencer
	at 85 && act pause gateway-0 && act kill gateway-1 history-0
	at 88 && act resume gateway-0 && act start gateway-1 history-0
	at 150 && act wipe "${empty[@]}" && act start "${empty[@]}" && put_back "${old[@]}"
	at 185 && act kill all
	at 186 && act start all
	at 235 && act kill forerunner-0
	at 239 && act kill role:forerunner
	at 243 && act start role:forerunner
	at 250 && starve relay-1 0.38 0.02 258
	at 263 && mapfile -t victims < <(lanes_with families) # the calls that the named lane has given away
	at 264 && act kill "${victims[@]}"
	at 268 && act start role:gateway role:lane
	at 275 && starve gateway-2 0.06 0.03 283 # so that it forwards its sends
	at 290 && check_nodes
}

do_peak-client() {
	local t=$2
	mkdir -p "$1"
	"$bin/promises" -load "$file" -beside -strict -seed 2 -record "$1/record.json.gz" -at "$t" -duration 290s -scale "${SCALE:-1}" -probes \
		-down "1:$((t + 6)):$((t + 15))" -down "$3:$((t + 23)):$((t + 32))" -without "$((t + 62)):$((t + 84))" \
		-without "$((t + 85)):$((t + 95)):gateway-0,gateway-1" -without "$((t + 150)):$((t + 184))" \
		-without "$((t + 235)):$((t + 275))" -without "$((t + 275)):$((t + 289)):gateway-2"
}

do_record() {
	local out=$1 start=$2 hostile noisy
	if of_gateways rpc | grep -qv '^127\.' && ! grep -q '"trustedProxies"\|"gatewayTLS"' "$file"; then
		echo "the gateways would refuse this machine's API keys: lay the network out with --trusted-proxy" >&2 && return 1
	fi
	mkdir -p "$out"
	hostile=$("$bin/weft" team add hostile --gas unlimited --state unlimited --calls unlimited --cluster "$file")
	noisy=$("$bin/weft" team add noisy --gas $noisy_gas --calls unlimited --cluster "$file")
	"$bin/promises" -load "$file" -record "$out/record.json.gz" -at "$start" -duration ${seconds}s -scale "${SCALE:-1}" -probes \
		-workload "${WORKLOAD:-market}" -rate "${MARKET:-500}" -cache "$bin/bytecode" -hostile "$hostile" -tenant "$noisy" -tenant-gas $noisy_gas "${@:3}"
}

do_client() {
	local out=$1 start=$2 load failed=0
	do_record "$out" "$start" -down "1:$((start + 5)):$((start + 12))" -down "2:$((start + 17)):$((start + 24))" &
	load=$!
	at 79
	until "$bin/weft-next" upgrade --cluster "$file"; do
		(($(date +%s) < start + seconds - 2)) || { echo "the upgrade did not happen under load" && failed=1 && break; }
		sleep 0.5
	done
	wait $load || failed=1
	"$bin/weft-next" status --cluster "$file" || failed=1
	return $failed
}

do_loopback() {
	local port=${PORT:-32000} start host players=() failed=0
	data=${1:-$(mktemp -d)} hosts=(127.0.1.{1..5})
	export CONF=$data/cluster && file=$CONF/cluster.json
	mkdir -p "$data"
	WEFT=$bin/weft "$root/scripts/cluster.sh" lay-out sequencers "${hosts[@]}" relays "${hosts[0]}" gateways "${hosts[@]:2}" hosts "${hosts[@]}" \
		-- --groups 4 --retention 20s --base-port $((port + 10)) --port "$port" >/dev/null
	trap 'for host in "${hosts[@]}"; do WEFT=$bin/weft "$root/scripts/cluster.sh" stop "$data/$host" & done; wait' EXIT
	for host in "${hosts[@]}"; do do_start "$host" "$data/$host" & done
	wait
	start=$(($(date +%s) + ${LEAD:-30}))
	for host in "${hosts[@]}"; do
		do_faults "$host" "$data/$host" $start &
		players+=($!)
	done
	do_client "$data" $start || failed=1
	for host in "${players[@]}"; do wait "$host" || failed=1; done
	echo "The record, logs and disks are in $data"
	return $failed
}

declare -F "do_${1:-}" >/dev/null || { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2; }
"do_$1" "${@:2}"
