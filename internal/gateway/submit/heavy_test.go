package submit

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
)

func TestHeavyCallsWaitForACoreWithoutATurnAndWithinBounds(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 1)
	p, to := pipelines[0], callInto(0, keyIn(0), 0).To
	p.heavy.note(&firstCall(to, nil).Message, time.Second)
	for range cap(p.heavy.cores) {
		p.heavy.cores <- struct{}{}
	}
	var ends []<-chan error
	for range longLine {
		ends = append(ends, goAt(ctx, p, firstCall(to, nil)))
	}
	until(ctx, t, "all wait for a core", func() bool { return p.heavy.waiting.Load() == longLine })
	runAt(ctx, t, p, callInto(0, keyIn(0), 0))
	p.jobs.Add(p.maxWaiting)
	if _, err := sendAt(ctx, p, firstCall(to, nil)); !toldToTryAgain(err, "overloaded") {
		t.Errorf("one too many: %v", err)
	}
	p.jobs.Add(-p.maxWaiting)

	<-p.heavy.cores
	for _, end := range ends {
		if err := <-end; err != nil {
			t.Fatal(err)
		}
	}
	if p.heavy.include(&firstCall(to, nil).Message) {
		t.Error("the function turned out light, and is still taken for heavy")
	}
}

// A gateway that has just started knows no function.
func TestABurstOfUnknownCallsIsNotPredictedAllAtOnce(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 2)
	p, other := pipelines[0], pipelines[1]
	endless := program.New().Op(vm.JUMPDEST, vm.PUSH0, vm.JUMP).Bytes()
	creation := firstCall(nil, program.New().ReturnViaCodeCopy(endless).Bytes())
	runAt(ctx, t, other, creation)
	to := crypto.CreateAddress(creation.From, 0)
	for range cap(p.heavy.cores) {
		p.heavy.cores <- struct{}{}
	}
	burst := make([]*evm.Tx, promptTurns/2)
	for i := range burst {
		burst[i] = firstCall(&to, nil)
	}
	var ran atomic.Int64
	for _, tx := range burst {
		p.newSend(ctx, tx, func(*evm.Tx, Result, error) { ran.Add(1) }).stay(false)
	}
	until(ctx, t, "each has run or waits for a core", func() bool { return ran.Load()+p.heavy.waiting.Load() == int64(len(burst)) })
	if n := ran.Load(); n > mostTrials {
		t.Errorf("%d of %d were predicted without a core", n, len(burst))
	}
}
