package recovery

import (
	"errors"
	"slices"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/raftstore"
)

func TestARecoveryDoesNotEndAtAHoleInTheUnsealedBatches(t *testing.T) {
	for _, c := range []struct {
		name    string
		next    entry.Batch
		refuses bool
	}{
		{"an entry follows the hole", entry.Batch{Seq: 9, Last: 4}, true},
		{"only empty blocks follow it", entry.Batch{Seq: 9, Last: 3}, false},
		{"the next batch is of another side", entry.Batch{Seq: 6, Last: 4}, false},
	} {
		p := &plan{recovery: &recovery{}, unsealed: [][]*entry.Batch{{{Seq: 5, Last: 3}, &c.next}}}
		if err := p.checkBeyond(protocol.Head{Seq: 5, Position: 3}); errors.Is(err, errUnreachable) != c.refuses {
			t.Errorf("%s: got %v", c.name, err)
		}
	}
}

// Another survivor has brought the recovery that far.
func TestARecoveryDoesNotEndInsideAHoleOfHistorysOwnBatches(t *testing.T) {
	p := &plan{recovery: &recovery{fromSealed: []series{{batches: []*entry.Batch{{Seq: 5, Last: 3}, {Seq: 9, Last: 7}}}}}}
	for seq, refuses := range map[uint64]bool{6: true, 7: true, 8: false, 9: false} {
		if err := p.checkBeyond(protocol.Head{Seq: seq, Position: 4}); errors.Is(err, errUnreachable) != refuses {
			t.Errorf("after batch %d: got %v", seq, err)
		}
	}
}

func TestOnlyHalfOfTheSequencersConfirmAnEndThatIsInDoubt(t *testing.T) {
	end := protocol.LogEnd{Term: 1, Index: 9}
	doubted, whole := &raftstore.Remains{End: end, EndInDoubt: true}, &raftstore.Remains{End: end}
	damaged := &raftstore.Remains{End: end, Lost: protocol.LogEnd{Term: 1, Index: 10}}
	left := func(name string, raft *raftstore.Remains) *remnant {
		return &remnant{origin: "/" + name, name: name, raft: raft}
	}
	three := []cluster.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	for what, c := range map[string]struct {
		sequencers []cluster.Node
		left       remnants
		want       []string
	}{
		"a log with a watermark":    {three, remnants{left("a", whole)}, nil},
		"a lone sequencer's copies": {three[:1], remnants{left("a", doubted), left("a", whole)}, []string{"/a"}},
		"a copy without a label":    {three[:1], remnants{left("", doubted), left("a", whole)}, []string{"/"}},
		"both of two":               {three[:2], remnants{left("a", doubted), left("b", whole)}, nil},
		"all of three":              {three, remnants{left("a", doubted), left("b", whole), left("c", whole)}, nil},
		"two in doubt":              {three, remnants{left("a", doubted), left("b", doubted), left("c", whole)}, []string{"/a", "/b"}},
		"both of two in doubt":      {three[:2], remnants{left("a", doubted), left("b", doubted)}, []string{"/a", "/b"}},
		"two of three":              {three, remnants{left("a", doubted), left("b", whole), left("b", whole)}, []string{"/a"}},
		"the third is damaged":      {three, remnants{left("a", doubted), left("b", whole), left("c", damaged)}, []string{"/a"}},
		"the third is empty":        {three, remnants{left("a", doubted), left("b", whole), left("c", new(raftstore.Remains))}, []string{"/a"}},
	} {
		if got := c.left.unconfirmedEnds(c.sequencers); !slices.Equal(got, c.want) {
			t.Errorf("%s: the unconfirmed ends are %q, not %q", what, got, c.want)
		}
	}
}
