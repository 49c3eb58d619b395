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

// logWait is how long weft_status waits for the log, if gateways have told it of waits.
const logWait = time.Second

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
	IsSaved        *bool           `json:"saved,omitempty"` // nil if the log is silent, and the gateway does not know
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
		For: w.For, Reason: w.Reason, Group: w.Group, Nonce: (*hexutil.Uint64)(w.Nonce), IsSaved: &w.IsSaved, Gateway: gateway, Ms: float64(w.AgeMicros) / 1000,
		TimestampMax: lastBefore(w.Deadline.Time), BlockNumberMax: lastBefore(w.Deadline.Block),
	}
}

// Status says what a transaction waits for, at whichever gateways have it, or else how it has ended and where its time went.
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
	err := w.addFate(ctx, hash, s)
	if s.Status == "waiting" {
		s.Timeline = nil // which is an earlier copy's
	}
	return s, err
}

// addFate goes by the log. What waits at a gateway may be a copy of a transaction that is saved, or has long ended.
func (w weft) addFate(ctx context.Context, hash common.Hash, s *transactionStatus) error {
	lookup := ctx
	if s.Waits != nil { // the log may be what they wait for
		var cancel context.CancelFunc
		lookup, cancel = context.WithTimeout(ctx, logWait)
		defer cancel()
	}
	last, err := w.Chain.LastAttempt(lookup, hash)
	switch {
	case last == nil && s.Waits == nil:
		s.Status = "unknown"
		return err
	case last == nil:
		for i := range s.Waits {
			if err != nil && !*s.Waits[i].IsSaved {
				s.Waits[i].IsSaved = nil
			}
		}
		return nil
	}
	switch verdict, err := w.Chain.Verdict(ctx, last); {
	case err != nil:
		return err
	case verdict == 0:
		s.noteSaved(wait{For: "outcome", Reason: "it has a position, and its hosts have yet to tell its outcome"})
	case verdict == entry.Void:
		s.noteSaved(wait{For: "gateway", Reason: "its last attempt was void, and a gateway has yet to make the next"})
	default:
		w.Disclosures.Note(last.Position) // this tells as much as the receipt would
		if s.Status, s.Position, s.Waits = verdictNames[verdict], hexutil.Uint64(last.Position), nil; last.Expired {
			s.Status = "expired"
		}
	}
	return nil
}

// noteSaved takes what the log says that a saved transaction waits for. A gateway that has it knows better.
func (s *transactionStatus) noteSaved(byLog wait) {
	if s.Waits == nil {
		s.Waits = []wait{byLog}
	}
	for i := range s.Waits {
		s.Waits[i].IsSaved = new(true)
	}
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
