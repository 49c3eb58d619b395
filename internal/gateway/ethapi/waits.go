package ethapi

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
)

// outcomeWait is how long weft_status waits for the outcome of a saved transaction.
const outcomeWait = 500 * time.Millisecond

type transactionStatus struct {
	Status   string         `json:"status"` // "waiting", "committed", "reverted", "expired" or "unknown"
	Position hexutil.Uint64 `json:"position,omitempty"`
	Waits    []wait         `json:"waits,omitempty"` // one for each gateway that has it
	Timeline []step         `json:"timeline,omitempty"`
	Silent   []string       `json:"silentGateways,omitempty"`
}

type wait struct {
	For            string          `json:"for"`
	Reason         string          `json:"reason"`
	Group          *entry.Group    `json:"group,omitempty"`
	Nonce          *hexutil.Uint64 `json:"nonce,omitempty"`
	IsSaved        bool            `json:"saved"`
	Gateway        string          `json:"gateway,omitempty"`
	Ms             float64         `json:"ms,omitempty"`
	TimestampMax   *hexutil.Uint64 `json:"timestampMax,omitempty"`
	BlockNumberMax *hexutil.Uint64 `json:"blockNumberMax,omitempty"`
}

type step struct {
	Name string  `json:"step"`
	Ms   float64 `json:"ms"`
}

func newWait(gateway string, w *protocol.Wait) wait {
	lastBefore := func(bound uint64) *hexutil.Uint64 {
		if bound == 0 {
			return nil
		}
		return new(hexutil.Uint64(bound - 1))
	}
	return wait{
		For: w.For, Reason: w.Reason, Group: w.Group, Nonce: (*hexutil.Uint64)(w.Nonce), IsSaved: w.IsSaved, Gateway: gateway, Ms: float64(w.AgeMicros) / 1000,
		TimestampMax: lastBefore(w.Deadline.Time), BlockNumberMax: lastBefore(w.Deadline.Block),
	}
}

// Status says what a transaction waits for, at whichever gateways have it, or else how it has ended and where its time went.
// A wait needs no word from the log, which may be what it waits for. Only the receipt says that a transaction has ended.
func (w weft) Status(ctx context.Context, hash common.Hash) (*transactionStatus, error) {
	gateways := w.Network.WithRole(cluster.Gateway)
	if err := w.Work.Pay(ctx, identity.Of(ctx), time.Duration(len(gateways))*protocol.TimelineCost); err != nil {
		return nil, err
	}
	s, replies := &transactionStatus{Status: "waiting"}, health.AskAll(gateways, protocol.Timeline, &protocol.FindRequest{Hash: hash})
	for _, gateway := range gateways {
		switch reply := replies[gateway.Name]; {
		case reply == nil:
			s.Silent = append(s.Silent, gateway.Name)
		case reply.Wait != nil:
			s.Waits = append(s.Waits, newWait(gateway.Name, reply.Wait))
		case s.Timeline == nil:
			for _, one := range reply.Steps {
				s.Timeline = append(s.Timeline, step{one.Name, float64(one.Micros) / 1000})
			}
		}
	}
	if s.Waits != nil && s.Timeline == nil {
		return s, nil
	}
	return s, w.addFate(ctx, hash, s)
}

// addFate goes by the log.
func (w weft) addFate(ctx context.Context, hash common.Hash, s *transactionStatus) error {
	attempts, err := w.Chain.Attempts(ctx, hash)
	if s.Waits = nil; len(attempts) == 0 {
		s.Status = "unknown"
		return err
	}
	last := attempts[len(attempts)-1]
	brief, cancel := context.WithTimeout(ctx, outcomeWait)
	defer cancel()
	switch outcome, err := w.Chain.Outcome(brief, last); {
	case err != nil && brief.Err() == nil:
		return err
	case err != nil:
		s.Waits = []wait{{For: "outcome", Reason: "it has a position, and its hosts have yet to tell its outcome", IsSaved: true}}
	case outcome.Verdict == entry.Void:
		s.Waits = []wait{{For: "gateway", Reason: "its last attempt was void, and a gateway has yet to make the next", IsSaved: true}}
	default:
		w.Disclosures.Note(last.Position) // this tells as much as the receipt would
		if s.Status, s.Position = verdictNames[outcome.Verdict], hexutil.Uint64(last.Position); last.Expired {
			s.Status = "expired"
		}
	}
	return nil
}

// The rates of hotKeys and hotKey count attempts in a second.
type hotKeys struct {
	Attempts float64  `json:"attempts"`
	Voids    float64  `json:"voids"`
	IsSample bool     `json:"sampled"`
	Keys     []hotKey `json:"keys"`
}

type hotKey struct {
	Kind      string       `json:"kind"`
	Slot      *common.Hash `json:"slot,omitempty"`
	Reads     float64      `json:"reads"`
	Writes    float64      `json:"writes"`
	Contended float64      `json:"contended"`
}

// HotKeys gives an account's traffic in the last second, and its most contended keys.
func (w weft) HotKeys(ctx context.Context, address common.Address) (*hotKeys, error) {
	reply, err := w.Chain.Contention(ctx, address)
	if err != nil {
		return nil, err
	}
	hot := &hotKeys{Attempts: reply.Rate, Voids: reply.VoidRate, IsSample: reply.IsSample, Keys: make([]hotKey, len(reply.Keys))}
	for i, use := range reply.Keys {
		hot.Keys[i] = hotKey{Kind: kindNames[use.Key.Kind], Reads: use.Reads, Writes: use.Writes, Contended: use.Waits}
		if use.Key.Kind == entry.Storage {
			hot.Keys[i].Slot = &use.Key.Slot
		}
	}
	return hot, nil
}
