package submit_test

import (
	"context"
	"testing"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/clocktest"
)

// The contract's group starts only after the client has hung up.
func TestAnOutcomeIsChargedToAClientThatHasLeft(t *testing.T) {
	if clocktest.Run(t, TestAnOutcomeIsChargedToAClientThatHasLeft) {
		return
	}
	ctx, c, p := start(t, nil)
	charged := make(chan *entry.Outcome, 1)
	client, hangUp := context.WithCancel(share.WithMissed(ctx, func(o *entry.Outcome) { charged <- o }))
	hangUp()
	if _, err := p.Send(client, call(addressIn(1), nil)); err == nil {
		t.Fatal("it ran without its group")
	}
	c.Start("host-1-0", host.Run)
	select {
	case o := <-charged:
		if o.Verdict != entry.Committed {
			t.Errorf("the outcome is %+v", o)
		}
	case <-ctx.Done():
		t.Fatal("nobody was charged")
	}
}
