#!/usr/bin/env bash
# Measures anvil, geth --dev or Weft with weft bench: a fresh node for each rate, one line for each run.
#
#   scripts/peers.sh anvil|geth|weft WORKLOAD [RATE...]    without a rate it only installs
#
# Rates that are joined by commas share a node and its setup.
#
# PORT      the peer's port, and the next one (default 8645)
# BLOCK     anvil's block time in seconds (default 0.04)
# SHAPE     flags for weft dev (default: --groups 8 --gateways 2)
# DURATION  of each run (default 10s), and LIMIT the seconds after which it is given up (default 300)
# FLAGS     more flags for weft bench (anvil is fastest with --senders 1000 --contracts 100)
# UNISWAP, TOOLS, WEFT and NODES as in tools.sh
set -euo pipefail
[ $# -ge 2 ] || { sed -n '2,/^set /s/^# \?//p' "$0" >&2; exit 2; }
peer=$1 workload=$2 port=${PORT:-8645}
shift 2
# shellcheck source=tools.sh
. "$(dirname "$0")/tools.sh"
[ "$peer" != anvil ] || [ -d "$tools/node_modules/@foundry-rs" ] || npm install --silent --prefix "$tools" @foundry-rs/anvil@1.7.1
[ "$peer" != geth ] || [ -x "$tools/geth" ] || GOBIN=$tools go install github.com/ethereum/go-ethereum/cmd/geth@v1.17.10

# Each starts its node in the background, and sets the flags that bench needs for it.
start_anvil() {
	local binary=("$tools"/node_modules/@foundry-rs/anvil-*/bin/anvil)
	chmod +x "${binary[0]}"
	# Without --prune-history it copies its whole state for every block.
	"${binary[0]}" --quiet --port "$port" --hardfork osaka --block-time "${BLOCK:-0.04}" --order fifo \
		--base-fee 0 --gas-price 0 --gas-limit 4000000000 --prune-history &
	flags=()
}

start_geth() {
	# Its dev chain runs forks that come after Osaka and cost other amounts of gas.
	"$tools/geth" --dev dumpgenesis 2>/dev/null | node -e '
		const genesis = JSON.parse(require("fs").readFileSync(0));
		delete genesis.config.bogotaTime;
		genesis.alloc["a0ee7a142d267c1f36714e4a8f75612f20a79720"] = { balance: "0x" + "f".repeat(32) }; // the funder
		console.log(JSON.stringify({ ...genesis, gasLimit: "0xee6b2800", baseFeePerGas: "0x0" }));
	' >"$data/genesis.json"
	"$tools/geth" --verbosity 0 --datadir "$data" init "$data/genesis.json"
	"$tools/geth" --verbosity 0 --datadir "$data" --dev --dev.gaslimit 4000000000 --miner.gaslimit 4000000000 \
		--http --ws --http.port "$port" --ws.port "$port" --authrpc.port $((port + 1)) --ipcdisable --cache 4096 \
		--txpool.{globalslots,globalqueue,accountslots,accountqueue}=200000 &
	# Its gas is never free, so every sender has to be funded.
	flags=(--gas-price 1000000 --senders 20000 --block-receipts)
}

for rate in "$@"; do (
	if [ "$peer" = weft ]; then
		# shellcheck disable=SC2086
		start_weft ${SHAPE:---groups 8 --gateways 2}
		flags=(--dir "$data" --verify=false)
	else
		data=$(mktemp -d)
		"start_$peer" >&2
		own_node KILL
		until (: <>"/dev/tcp/127.0.0.1/$port") 2>/dev/null; do kill -0 $node && sleep 0.1 || exit 1; done
		flags+=(--rpc "http://127.0.0.1:$port")
	fi
	# shellcheck disable=SC2086
	timeout --foreground -k 2 "${LIMIT:-300}" "$WEFT" bench --workload "$workload" --uniswap "$UNISWAP" --rates "$rate" \
		--duration "${DURATION:-10s}" --state-checks 5000 "${flags[@]}" ${FLAGS:-} 2>&1 |
		awk -v peer="$peer" -v rates="$rate" -v average="$(cut -d' ' -f1 /proc/loadavg)" '
			function show(text) { print peer ", offered " rate[++shown] ", load average " average ": " cost[shown] text }
			BEGIN { split(rates, rate, ",") }
			/^CPU / { cost[++loads] = $2 " µs, " }
			/^each tx / { cost[loads] = cost[loads] $(NF - 1) " void; " }
			/^waits / { waits = $0 }
			/ checked, [0-9]+ mismatches$/ { show($0); last = ""; next }
			{ last = $0 }
			END { if (last != "") show("unchecked: " last "; " waits) }'
) || true; done
