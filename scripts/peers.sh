#!/usr/bin/env bash
# Measures anvil or geth --dev with weft bench: a fresh node for each rate, one line for each run.
#
#   scripts/peers.sh anvil|geth WORKLOAD RATE...
#
# TOOLS     where to install the peers and Uniswap, once (default: a folder under $TMPDIR)
# WEFT      the weft binary (default: built from this tree)
# PORT      the peer's port, and the next one (default 8645)
# BLOCK     anvil's block time in seconds (default 0.04)
# DURATION  of each run (default 10s)
# FLAGS     more flags for weft bench (anvil is fastest with --senders 1000 --contracts 100)
set -euo pipefail
[ $# -ge 3 ] || { sed -n '2,11s/^# \?//p' "$0" >&2; exit 2; }
peer=$1 workload=$2
shift 2
tools=${TOOLS:-${TMPDIR:-/tmp}/weft-peers} port=${PORT:-8645}
mkdir -p "$tools"
[ -d "$tools/node_modules/@uniswap" ] ||
	npm install --silent --prefix "$tools" @foundry-rs/anvil@1.7.1 @uniswap/v2-core @uniswap/v2-periphery
[ -n "${WEFT:-}" ] || go build -C "$(dirname "$0")/.." -o "${WEFT:=$tools/weft}" ./cmd/weft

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
	[ -x "$tools/geth" ] || GOBIN=$tools go install github.com/ethereum/go-ethereum/cmd/geth@v1.17.10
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
	flags=(--gas-price 1000000 --senders 20000)
}

for rate in "$@"; do (
	data=$(mktemp -d)
	"start_$peer" >&2
	node=$!
	trap 'kill -9 $node; wait $node 2>/dev/null; rm -rf "$data"' EXIT
	until (: <>"/dev/tcp/127.0.0.1/$port") 2>/dev/null; do kill -0 $node && sleep 0.1 || exit 1; done
	echo -n "$peer, offered $rate, load average $(cut -d' ' -f1 /proc/loadavg): "
	# shellcheck disable=SC2086
	"$WEFT" bench --rpc "http://127.0.0.1:$port" --workload "$workload" --uniswap "$tools" --rate "$rate" \
		--duration "${DURATION:-10s}" --state-checks 5000 ${flags[@]+"${flags[@]}"} ${FLAGS:-} | tail -1
) || true; done
