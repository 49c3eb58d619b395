package dryrun

import (
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/protocol"
)

// silence is a source whose groups are all down.
type silence struct{ Source }

func (silence) Witness(context.Context, []protocol.Want) ([]Answer, error) {
	return nil, Blocked{Group: 1}
}

func TestARunThatIsCutShortAndThenBlockedEnds(t *testing.T) {
	reader := program.New()
	for i := range 2 * firstGuesses {
		reader.Push(common.Address{1, byte(i)}).Op(vm.BALANCE, vm.POP)
	}
	p := &Prediction{Message: &evm.Message{Gas: 1_000_000, Data: reader.Bytes()}, Envs: []evm.Env{{}}}
	ended := make(chan error, 1)
	go func() { ended <- On(silence{}, 1).Recent(nil).Predict(t.Context(), []*Prediction{p}, time.Second) }()
	select {
	case err := <-ended:
		if err != nil || p.Blocked == nil || p.Claims != nil {
			t.Errorf("got %+v, %v", p, err)
		}
	case <-time.After(20 * time.Second):
		t.Fatal("the prediction never ended")
	}
}
