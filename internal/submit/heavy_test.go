package submit

import (
	"testing"
	"time"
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
