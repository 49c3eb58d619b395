package agreement

import (
	"encoding/binary"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/step"
)

type oneWork struct {
	Caller
	work entry.Work
}

func (c *oneWork) Work(*Case) entry.Work { return c.work }

// If such a rerun counted, its node would seem to have got another outcome on the same inputs.
func TestARerunOnPredictedInputsIsDroppedThoughItsChecksumBeginsAlike(t *testing.T) {
	caller := &oneWork{work: entry.Work{Entry: &entry.Entry{Attempt: entry.Attempt{Claims: make(entry.Claims, 1)}}, Inputs: make([]common.Hash, 1)}}
	p, c := New(new(step.Clock), nil, caller, 0), new(Case)
	sum := func() uint64 { return p.summer.Sum(&caller.work, &entry.Outcome{GasUsed: 1}) }
	p.addTo(new(batch), c)
	predicted := sum()
	if p.WasMisled(c, predicted) {
		t.Fatal("the same inputs pass for others")
	}
	for n := uint64(1); n == 1 || !entry.HaveSameWork(sum(), predicted); n++ {
		binary.BigEndian.PutUint64(caller.work.Inputs[0][:], n)
	}
	if !p.WasMisled(c, sum()) {
		t.Error("other inputs pass for the same")
	}
}
