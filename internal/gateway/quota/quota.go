// Package quota holds each team to its quota at one gateway, and knows the teams' API keys.
//
// The accounts are in the sequencers' replicated state. A Meter has a copy, adds
// its own charges to it at once, and exchanges those for everybody else's twice
// a second (see Run). So no transaction waits for the accounts, and a team that
// spreads over many gateways can get ahead of its quota only for that long. Gas
// that it took too soon is a debt, which it waits off.
//
// The caller's duties, for each new transaction:
//
//  1. Call Admit before the first submission, with the use that is expected.
//  2. If that fails, refuse the transaction, unless the log has it: a duplicate
//     gets the original's answer, and what is saved must run.
//  3. Otherwise call the function that Admit returned, once the outcome is known. If it never is, the estimate stands.
package quota

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// burstSeconds of its gas may be taken by a team at once. It is well above the
// time between two reports, which reach the accounts in lumps.
const burstSeconds = 2

// A Meter is safe for concurrent use. Admit never waits for the network.
type Meter struct {
	now    func() time.Time
	loaded chan struct{} // closed once the teams are known

	mu      sync.Mutex
	version uint64
	teams   map[string]*team
	keys    map[common.Hash]key
	unsent  []*team // those with charges to report
}

type team struct {
	protocol.Team
	calls *rate.Limiter

	// These count the unsent charges too.
	stateBytes int64
	gasDebt    int64
	drainedAt  time.Time

	unsent protocol.Usage
	listed bool // in Meter.unsent
}

type key struct {
	grant  *identity.Grant
	revoke context.CancelFunc
}

// NewMeter returns a meter that knows only the anonymous team until it is Run.
func NewMeter(anonymous cluster.Quota) *Meter {
	m := &Meter{now: time.Now, loaded: make(chan struct{}), teams: map[string]*team{}, keys: map[common.Hash]key{}}
	m.configure(protocol.Team{Name: cluster.Anonymous, Quota: anonymous})
	return m
}

// Admit charges a client, named as by package identity, for a transaction that is about to be submitted.
// Or else it charges nothing, and returns a refusal. The empty client is never refused or charged.
// The function that it returns replaces that charge by what really ran, which is nil if nothing did.
func (m *Meter) Admit(client string, _ *evm.Tx, predicted *evm.Result) (charge func(*entry.Outcome), _ *protocol.Refusal) {
	expected := Expect(predicted)
	if refusal := m.admit(client, expected); refusal != nil {
		return nil, refusal.(*protocol.Refusal)
	}
	return func(o *entry.Outcome) { m.charge(client, expected, UseOf(o)) }, nil
}

func (m *Meter) admit(client string, expected Use) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	t := m.teamOf(client)
	if t == nil {
		return nil
	}
	if refusal := t.check(expected); refusal != nil {
		m.add(t, protocol.Usage{Refused: 1})
		return refusal
	}
	m.add(t, protocol.Usage{Gas: int64(expected.Gas), StateBytes: max(expected.StateBytes, 0)}) // no credit in advance
	return nil
}

func (m *Meter) charge(client string, expected, actual Use) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if t := m.teamOf(client); t != nil {
		m.add(t, protocol.Usage{
			Transactions: int64(min(actual.Gas, 1)),
			Gas:          int64(actual.Gas) - int64(expected.Gas),
			StateBytes:   actual.StateBytes - max(expected.StateBytes, 0),
		})
	}
}

// teamOf returns the client's team with its debt up to date.
func (m *Meter) teamOf(client string) *team {
	if client == "" {
		return nil
	}
	if !identity.IsTeam(client) {
		client = cluster.Anonymous
	}
	t := m.teams[client]
	if t == nil { // another gateway, which handed the transaction over, heard of the team first
		t = m.configure(protocol.Team{Name: client, Quota: cluster.NoQuota})
	}
	elapsed := m.now().Sub(t.drainedAt).Truncate(time.Millisecond)
	t.gasDebt, t.drainedAt = protocol.Drain(t.gasDebt, t.Quota, elapsed.Milliseconds()), t.drainedAt.Add(elapsed)
	return t
}

func (m *Meter) add(t *team, used protocol.Usage) {
	t.stateBytes = max(t.stateBytes+used.StateBytes, 0)
	t.gasDebt = max(t.gasDebt+used.Gas, 0)
	t.unsent.Add(used)
	if !t.listed {
		t.listed, m.unsent = true, append(m.unsent, t)
	}
}

func (t *team) check(expected Use) *protocol.Refusal {
	q := t.Quota
	switch {
	case expected.Deploys && !q.Deploy:
		return t.refusal(false, "may not deploy contracts")
	case q.StateBytes != cluster.Unlimited && t.lacksRoom(expected.StateBytes):
		return t.refusal(false, "has added %d bytes of state, and its quota of %d has no room for this transaction", t.stateBytes, q.StateBytes)
	case q.GasPerSecond == 0:
		return t.refusal(false, "has a quota of 0 gas a second")
	case q.GasPerSecond != cluster.Unlimited && t.gasDebt >= burstSeconds*q.GasPerSecond:
		// Any transaction may go while there is some room, so one larger than the burst is not shut out for ever.
		return t.refusal(true, "is over its quota of %d gas a second: try again in %d s", q.GasPerSecond, 1+t.gasDebt/q.GasPerSecond-burstSeconds)
	}
	return nil
}

// lacksRoom lets a team that is at its quota go on using and clearing the state that
// it has. But a transaction can be made to add more than was expected, so a team
// that has got well past its quota may send nothing.
func (t *team) lacksRoom(bytes int64) bool {
	quota := t.Quota.StateBytes
	return bytes > 0 && t.stateBytes+bytes > quota || t.stateBytes > quota+quota/10+1<<20
}

func (t *team) refusal(retry bool, format string, args ...any) *protocol.Refusal {
	who, advice := "team "+t.Name, ""
	if t.Name == cluster.Anonymous {
		who, advice = "the anonymous client", " (show a team's API key to use its quota)"
	}
	return &protocol.Refusal{Message: "quota exceeded: " + who + " " + fmt.Sprintf(format, args...) + advice, Retry: retry}
}
