package health

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"weft.dev/weft/internal/model/cluster"
)

// A Lane is a lane node's work, or that of the standby lane in a gateway. See protocol.LaneHealth.
type Lane struct {
	Node       string  `json:"node"`
	InGateway  bool    `json:"inGateway,omitempty"`
	Named      bool    `json:"named"`
	Term       uint64  `json:"term"`
	Families   int     `json:"families,omitempty"` // of calls, unless it is named
	Busy       float64 `json:"busy"`               // the share of its time, from 0 to 1
	Queued     int     `json:"queued"`
	QueuedMs   int64   `json:"queuedMs"`
	SetAside   int     `json:"setAside"`
	Unfinished int     `json:"unfinished"`
}

// A Wait counts the transactions that wait for one kind of thing, at all gateways.
type Wait struct {
	State string `json:"state"` // as in protocol.HealthReply.States
	For   string `json:"for"`   // the same, in words
	Count int    `json:"count"`
}

// waitsInWords explains the states that gateways report.
var waitsInWords = map[string]string{
	"core":      "a core of the gateway",
	"witnesses": "witnesses from hosts",
	"write":     "another's write to end",
	"block":     "the next block",
	"nonce":     "an earlier nonce",
	"group":     "a group that is down or behind",
	"hosts":     "a group that lags",
	"credit":    "credit from a lane",
	"lane":      "a lane's answer",
	"log":       "a position in the log",
	"outcome":   "its outcome",
	"check":     "a check with the log",
	"retry":     "another try",
}

// lanes lists every lane node that answered, and the gateways' standby lanes that are named or still have work.
func (s *survey) lanes() (lanes []Lane) {
	for _, member := range s.members {
		reply := s.replies[member.Name]
		if reply == nil || reply.Lane == nil {
			continue
		}
		lane, inGateway := reply.Lane, member.Role == cluster.Gateway
		if inGateway && !lane.Named && lane.Queued+lane.SetAside+lane.Unfinished == 0 {
			continue
		}
		lanes = append(lanes, Lane{
			Node: member.Name, InGateway: inGateway, Named: lane.Named, Term: lane.Term, Families: lane.Families, Busy: float64(lane.BusyPermille) / 1000,
			Queued: lane.Queued, QueuedMs: lane.QueuedMs, SetAside: lane.SetAside, Unfinished: lane.Unfinished,
		})
	}
	return lanes
}

// waits sums the gateways' states up, the commonest first.
func (s *survey) waits() (waits []Wait) {
	counts := map[string]int{}
	for _, reply := range s.replies {
		for state, count := range reply.States {
			counts[state] += count
		}
	}
	for state, count := range counts {
		if count > 0 {
			// A gateway of a later release may report a state that this one has no words for.
			waits = append(waits, Wait{State: state, For: cmp.Or(waitsInWords[state], state), Count: count})
		}
	}
	slices.SortFunc(waits, func(a, b Wait) int { return cmp.Or(b.Count-a.Count, cmp.Compare(a.State, b.State)) })
	return waits
}

func (r *Report) printLanes(table io.Writer) {
	if len(r.Lanes) > 0 {
		fmt.Fprintln(table, "\nLANE\tSTATE\tBUSY\tQUEUED\tSET ASIDE\tUNFINISHED")
	}
	for _, lane := range r.Lanes {
		state := "standby"
		if lane.Named {
			state = fmt.Sprint("named, term ", lane.Term)
		} else if lane.Families > 0 {
			state = fmt.Sprint("shares ", lane.Families, " of the functions")
		}
		fmt.Fprintf(table, "%s\t%s\t%.0f%%\t%d (%d ms)\t%d\t%d\n", lane.Node, state, 100*lane.Busy, lane.Queued, lane.QueuedMs, lane.SetAside, lane.Unfinished)
	}
}

func (r *Report) printWaits(table io.Writer) {
	if len(r.Waits) > 0 {
		fmt.Fprintln(table, "\nWAITING FOR\tTRANSACTIONS")
	}
	for _, wait := range r.Waits {
		fmt.Fprintf(table, "%s\t%d\n", wait.For, wait.Count)
	}
}
