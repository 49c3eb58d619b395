//go:build slow

package e2e

import (
	"regexp"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
)

func TestTheBridgeExample(t *testing.T) {
	needClients(t)
	t.Parallel()
	dependOn(t, ".", "../examples/bridge", "../proofs")
	_, network := start(t, devnet.Config{Shape: cluster.Shape{Gateways: 1, Groups: 2, History: 1}})
	want := regexp.MustCompile(`A raised amount: the proof fails, and the vault says TrieProofTraversalError. Alice has 0 wei.
Another signer: the proof fails, and the vault says NotSigned. Alice has 0 wei.
Another index: the proof fails, and the vault says TrieProofTraversalError. Alice has 0 wei.
A path that is cut short: the proof fails, and the vault says TrieProofTraversalError. Alice has 0 wei.
Another transaction's path: the proof fails, and the vault says TrieProofTraversalError. Alice has 0 wei.
Another contract's event: the proof holds, and the vault says NoWithdrawal. Alice has 0 wei.
The withdrawal: the proof holds, and the vault pays, for \d+ gas. Alice has 100 wei.
The same again: the proof holds, and the vault says AlreadyPaid. Alice has 100 wei.
A second withdrawal: the proof holds, and the vault pays, for \d+ gas. Alice has 105 wei.`)
	if !want.MatchString(run(t, nil, "node", "bridge.js", network.File.URLs()[0])) {
		t.Fatalf("want\n%s", want)
	}
}
