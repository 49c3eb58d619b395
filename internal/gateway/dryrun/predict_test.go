package dryrun

import (
	"context"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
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

// oneDown is a source whose keys are all zero, but for one address, whose group is down.
type oneDown struct {
	Source
	address common.Address
}

func (s oneDown) Witness(_ context.Context, wants []protocol.Want) (answers []Answer, err error) {
	if wants[0].Key.Address == s.address {
		return nil, Blocked{Group: 1}
	}
	for _, want := range wants {
		answers = append(answers, Answer{Found: want.Key.Address != s.address})
	}
	return answers, nil
}

func TestOnlyTheLikeliestRunIsWorthWaitingForAGroup(t *testing.T) {
	const now, silent = 1000, 1001
	down := common.BigToAddress(big.NewInt(silent))
	byTheClock := program.New().Op(vm.TIMESTAMP, vm.BALANCE).Bytes()
	for name, test := range map[string]struct {
		Prediction
		waits bool
	}{
		"this second":        {Prediction{Envs: []evm.Env{{Time: silent}, {Time: now}}}, true},
		"the next second":    {Prediction{Envs: []evm.Env{{Time: now}, {Time: silent}}}, false},
		"an earlier attempt": {Prediction{Envs: []evm.Env{{Time: now}}, Also: entry.Claims{{Key: entry.Key{Address: down}}}}, false},
	} {
		for _, others := range []int{0, 1} {
			p := test.Prediction
			p.Message = &evm.Message{Gas: 1_000_000, Data: byTheClock}
			batch := []*Prediction{&p, {Message: &evm.Message{From: common.Address{1}, Gas: 1_000_000, Data: byTheClock}, Envs: []evm.Env{{Time: now}}}}
			if err := On(oneDown{address: down}, 1).Recent(nil).Predict(t.Context(), batch[:1+others], time.Minute); err != nil {
				t.Fatal(err)
			}
			if (p.Blocked != nil) != test.waits || (p.Claims == nil) != test.waits || (p.Lacks == down) != test.waits ||
				slices.ContainsFunc(p.Claims, func(c entry.Claim) bool { return c.Address == down }) || others > 0 && batch[1].Claims == nil {
				t.Errorf("%s leads to the silent group, with %d others: %+v", name, others, p)
			}
		}
	}
}
