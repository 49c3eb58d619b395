# shellcheck shell=bash
# What the measuring scripts share. They need bash, go, npm and jq.
#
# TOOLS    where to install what is missing, once (default: a folder under $TMPDIR)
# UNISWAP  a folder in which npm has installed Uniswap V2 (default: TOOLS)
# WEFT     the weft binary (default: built from this tree)
# NODES    the weft binary that runs the network, which may be of any version (default: WEFT)
tools=${TOOLS:-${TMPDIR:-/tmp}/weft-peers}
mkdir -p "$tools"
[ -n "${UNISWAP:-}" ] || [ -d "${UNISWAP:=$tools}/node_modules/@uniswap" ] ||
	npm install --silent --prefix "$tools" @uniswap/v2-core @uniswap/v2-periphery
[ -n "${WEFT:-}" ] || go build -C "$(dirname "${BASH_SOURCE[0]}")/.." -o "${WEFT:=$tools/weft}" ./cmd/weft

# own_node SIGNAL stops the last background job, and deletes $data, when this shell ends.
own_node() {
	node=$!
	# shellcheck disable=SC2064
	trap "kill -$1 $node; wait $node 2>/dev/null || true; rm -rf '$data'" EXIT
}

# start_weft FLAGS... starts a network in a new folder, $data.
start_weft() {
	data=$(mktemp -d)
	"${NODES:-$WEFT}" dev --dir "$data" --port 0 "$@" >"$data/output" 2>&1 &
	own_node TERM
	until grep -qs http:// "$data/output"; do
		kill -0 $node 2>/dev/null || { cat "$data/output" >&2 && exit 1; }
		sleep 0.1
	done
}
