package probe

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	random "math/rand/v2"
	"reflect"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// Results and events are asked for in stretches of this many positions.
	stretch      = 64
	keysOfEach   = 8
	roundsToScan = 20
)

// topics are what there is to ask about. They come from the replicas, and their slices never change.
type topics struct {
	oldest, head entry.Position
	results      []protocol.Result // the newest: an old disk has other values for their keys
	cold         []entry.Key       // from anywhere in the state, so most likely from a snapshot
	rounds       int
}

func (p *Probe) chooseTopics(ctx context.Context, s *subject) {
	t := p.topics // only this goroutine writes them
	stock, err := askPeers(ctx, s, protocol.Stock, &protocol.StockRequest{At: entry.Forever})
	if err != nil {
		return
	}
	t.oldest = stock.Oldest
	after := stock.Stored - min(stock.Stored, stretch)
	if len(t.results) == 0 && t.rounds%roundsToScan == roundsToScan-1 { // a quiet group
		after = stock.Oldest
	}
	if page, err := askPeers(ctx, s, protocol.Outcomes, &protocol.OutcomesRequest{After: after, Last: stock.Stored}); err == nil && len(page.Results) > 0 {
		t.results = page.Results
	}
	if t.rounds%roundsToScan == 0 {
		request := &protocol.ScanRequest{At: stock.Stored}
		rand.Read(request.Start.Address[:])
		if page, err := askPeers(ctx, s, protocol.Scan, request); err == nil && len(page.Keys) > 0 {
			t.cold = page.Keys
		}
	}
	t.rounds++
	p.mu.Lock()
	defer p.mu.Unlock()
	p.topics = t
}

// position is the log's end half of the time, and otherwise one that will not be pruned soon.
func (t *topics) position() entry.Position {
	if random.IntN(2) == 0 {
		return t.head
	}
	return t.head - random.N((t.head-min(t.oldest, t.head))/2+1)
}

func (t *topics) keys() (keys []entry.Key) {
	for range keysOfEach {
		if changes := pick(t.results).Outcome.Changes; len(changes) > 0 {
			keys = append(keys, pick(changes).Key)
		}
		if len(t.cold) > 0 {
			keys = append(keys, pick(t.cold))
		}
	}
	return keys
}

func pick[T any](list []T) T { return list[random.IntN(len(list))] }

type question func(context.Context, *subject, *topics) error

var questions = map[string]question{
	"witness": witness,
	"outcome": outcome,
	"code":    code,
	"read": func(ctx context.Context, s *subject, t *topics) error {
		return askBoth(ctx, s, protocol.Read, &protocol.ReadRequest{At: t.position(), Keys: t.keys()})
	},
	"digest": func(ctx context.Context, s *subject, t *topics) error {
		return askBoth(ctx, s, protocol.Digest, &protocol.DigestRequest{At: t.position()})
	},
	"logs": logs,
}

// logs compares two pages as far as both go, since a page may end wherever its host runs out of time.
func logs(ctx context.Context, s *subject, t *topics) error {
	last := t.position()
	request := &protocol.LogsRequest{First: last - min(last, stretch), Last: last}
	got, err := askHost(ctx, s, protocol.Logs, request)
	if err != nil {
		return err
	}
	want, err := askPeers(ctx, s, protocol.Logs, request)
	if err != nil {
		return err
	}
	end := min(cmp.Or(got.Next, entry.Forever), cmp.Or(want.Next, entry.Forever))
	beyond := func(e protocol.Event) bool { return e.Record.Position >= end }
	same := func(a, b protocol.Event) bool { return reflect.DeepEqual(a, b) }
	if !slices.EqualFunc(slices.DeleteFunc(got.Events, beyond), slices.DeleteFunc(want.Events, beyond), same) {
		return fmt.Errorf("its events from position %d to %d are not those of its replicas", request.First, min(last, end))
	}
	return nil
}

// askBoth is for a request that has only one right answer.
func askBoth[Request, Reply any](ctx context.Context, s *subject, method *rpc.Method[Request, Reply], request *Request) error {
	got, err := askHost(ctx, s, method, request)
	if err != nil {
		return err
	}
	want, err := askPeers(ctx, s, method, request)
	if err == nil && !reflect.DeepEqual(got, want) {
		return fmt.Errorf("to %.200s it said %.300s, and its replicas %.300s", fmt.Sprint(*request), fmt.Sprint(*got), fmt.Sprint(*want))
	}
	return err
}

// witness asks in both of a gateway's ways: for the newest, and for one after a position.
func witness(ctx context.Context, s *subject, t *topics) error {
	request, want := &protocol.WitnessRequest{}, pick([]protocol.Want{{}, {After: t.head}})
	for _, want.Key = range t.keys() {
		request.Wants = append(request.Wants, want)
	}
	reply, err := askHost(ctx, s, protocol.Witness, request)
	if err != nil {
		return err
	}
	claimed := map[entry.Position][]int{}
	for i, w := range reply.Witnesses {
		if w.AsOf < max(want.After, t.oldest) {
			return fmt.Errorf("it is as of position %d, when the log had reached %d", w.AsOf, t.head)
		}
		claimed[w.AsOf] = append(claimed[w.AsOf], i)
	}
	for at, indexes := range claimed {
		read := &protocol.ReadRequest{At: at}
		for _, i := range indexes {
			read.Keys = append(read.Keys, request.Wants[i].Key)
		}
		theirs, err := askPeers(ctx, s, protocol.Read, read)
		if err != nil {
			return err
		}
		for j, i := range indexes {
			if got := reply.Witnesses[i].Value; got != theirs.Values[j] {
				return fmt.Errorf("%v as of position %d is %v, and on its replicas %v", read.Keys[j], at, got, theirs.Values[j])
			}
		}
	}
	return nil
}

func outcome(ctx context.Context, s *subject, t *topics) error {
	want := pick(t.results).Outcome
	got, err := askHost(ctx, s, protocol.Await, &protocol.AwaitRequest{Position: want.Position, Part: protocol.StatePart})
	if err != nil {
		return err
	}
	got = got.Keep(s.host.Group)
	if got.Digest != want.Digest || got.Verdict != want.Verdict || got.GasUsed != want.GasUsed || !slices.Equal(got.Changes, want.Changes) {
		return fmt.Errorf("at position %d it has digest %x and %d changes, and its replicas %x and %d",
			want.Position, got.Digest, len(got.Changes), want.Digest, len(want.Changes))
	}
	return nil
}

// code reads a contract's hash, and then what is behind it.
func code(ctx context.Context, s *subject, t *topics) error {
	var keys []entry.Key
	for _, k := range t.keys() {
		keys = append(keys, entry.Key{Address: k.Address, Kind: entry.Code})
	}
	hashes, err := askPeers(ctx, s, protocol.Read, &protocol.ReadRequest{At: t.head, Keys: keys})
	if err != nil {
		return errNotAsked
	}
	contracts := slices.DeleteFunc(hashes.Values, func(hash common.Hash) bool { return hash == common.Hash{} })
	if len(contracts) == 0 {
		return errNotAsked
	}
	hash := pick(contracts)
	reply, err := askHost(ctx, s, protocol.Code, &protocol.CodeRequest{Hash: hash})
	if err == nil && crypto.Keccak256Hash(reply.Code) != hash {
		return fmt.Errorf("it has other code than %v under that hash", hash)
	}
	return err
}
