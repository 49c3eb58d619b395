package engine

import (
	"strings"
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/rpc"
)

// A host that returns hears the log's end long before it has run what it missed. Its replicas must go on running meanwhile.
func TestAHostThatIsCatchingUpIsNoRunner(t *testing.T) {
	if clocktest.Run(t, TestAHostThatIsCatchingUpIsNoRunner) {
		return
	}
	s := new(stage).start(t, link(5, 4, 0))
	probe := func() error {
		_, err := s.confirmed(t.Context(), &protocol.ConfirmedRequest{After: entry.Forever})
		return err
	}
	s.eventually("the host says what it lacks", func() bool { return s.IsCurrent() && strings.HasPrefix(s.env.NotReady(), "down") })
	if err := probe(); rpc.CodeOf(err) != rpc.NotReady {
		t.Errorf("it answers a probe with %v", err)
	}
	s.sealed.Store(true)
	s.eventually("the host is the runner", func() bool { return probe() == nil })
}
