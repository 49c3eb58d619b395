package engine

import (
	"math/big"
	"strings"
	"testing"
	_ "unsafe" // for go:linkname

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/clocktest"
)

// No input is known that makes the EVM panic, so this test plants one in a precompile.
//
//go:linkname precompiles weft.dev/weft/internal/evm.precompiles
var precompiles vm.PrecompiledContracts

var ripemd = common.Address{19: 3}

type fragile struct{ vm.PrecompiledContract }

func (fragile) Run([]byte) ([]byte, error) { panic("planted") }

func init() { precompiles[ripemd] = fragile{precompiles[ripemd]} }

func TestAHostOutlivesAnEntryThatCrashesTheEVM(t *testing.T) {
	if clocktest.Run(t, TestAHostOutlivesAnEntryThatCrashesTheEVM) {
		return
	}
	key, _ := crypto.GenerateKey()
	raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), &types.LegacyTx{Nonce: 1, To: &ripemd, Gas: 100_000}).MarshalBinary()
	fatal := &entry.Entry{Place: entry.Place{Position: 2, Groups: []entry.Group{0}}, Attempt: entry.Attempt{Raw: raw, Sender: crypto.PubkeyToAddress(key.PublicKey)}}
	log := []*entry.Entry{link(1, 0, 0), fatal}
	for p := entry.Position(3); p <= tasksAtOnce; p++ { // so they are one batch
		log = append(log, link(p, 0, 0))
	}
	s := new(stage).start(t, log...)
	s.eventually("the host names the entry", func() bool {
		return strings.Contains(s.env.NotReady(), "position 2") && strings.Contains(s.env.NotReady(), "planted")
	})
	s.expectRight(1, false)
	s.expectRight(3, false)
	s.expectRight(tasksAtOnce, false)
	if outcome, err := s.outcome(2, false); err == nil {
		t.Errorf("it has invented the outcome %+v", outcome)
	}
}
