package demo

import (
	"math/big"
	"os"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestTheSwapInTheReadme(t *testing.T) {
	if clocktest.Run(t, TestTheSwapInTheReadme) {
		return
	}
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	url := rolestest.Start(t, cluster.Shape{Gateways: 1, Groups: Groups}).File.URLs()[0]
	for nonce := range uint64(2) { // the second Open finds everything deployed
		client, err := clocktest.DialRPC(strings.Replace(url, "http", "ws", 1))
		if err != nil {
			t.Fatal(err)
		}
		x, err := open(t.Context(), client)
		if err != nil {
			t.Fatal(err)
		}
		defer x.client.Close()
		groups := map[entry.Group]bool{}
		for _, address := range []common.Address{x.Router, x.Pools[0], x.Tokens[0], x.Tokens[1]} {
			groups[placement.ByHash(address, Groups)] = true
			if !strings.Contains(string(readme), address.Hex()) {
				t.Errorf("the README lacks %s", address)
			}
		}
		if len(groups) != 4 {
			t.Errorf("the swap crosses %d groups, and the README says four", len(groups))
		}
		swap := x.router.Call("swap", x.Pools[:1], x.Tokens[:2], big.NewInt(1e18), big.NewInt(1), []common.Address{})
		if err := x.send(t.Context(), &trader{cluster.DevKeys()[0], nonce}, &x.Router, swap); err != nil {
			t.Fatal(err)
		}
	}
}
