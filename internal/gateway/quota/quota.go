// Package quota holds each team to its quota at one gateway, and knows the teams' API keys.
//
// The accounts are in the sequencers' replicated state. A Meter has a copy, adds
// its own charges to it at once, and exchanges those for everybody else's twice
// a second (see Run). So no transaction waits for the accounts, and a team that
// spreads over many gateways can get ahead of its quota only for that long. Gas
// that it took too soon is a debt, which it waits off.
//
// A client with a key pays from its team's quota. One without pays from that of the
// team that sponsors the contract which it calls, or else from the anonymous team's.
// That also takes what a tentative sponsor refuses.
// Such clients share a quota by the rule of package share: an IP address may take
// more only while it holds less than is free. The rule for gas is in gas.go, and for state in state.go.
//
// The caller's duties, for each new transaction:
//
//  1. Call Admit before each submission until it is saved, with the prediction that is to be submitted.
//     If a lane is to predict it again, call Extend too, and hold the lane to that.
//  2. If that fails, refuse the transaction, unless the log has it: a duplicate
//     gets the original's answer, and what is saved must run. After protocol.Postponed it may wait instead.
//  3. Otherwise call the function that Admit returned, once and in any case: until then the transaction is at stake (stake.go).
package quota

import (
	"context"
	"fmt"
	"math/rand/v2"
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

// A Meter is safe for concurrent use. Admit never waits for the network.
type Meter struct {
	now    func() time.Time
	life   uint64        // of its reports
	loaded chan struct{} // closed once the teams are known

	mu       sync.Mutex
	version  uint64
	gateways int64 // in the network
	teams    map[string]*team
	keys     map[common.Hash]key
	sponsors map[common.Address]*team // by contract
	unsent   []*team                  // those with charges to report
	admitted map[*team]int            // how many of its admissions have not ended, if any
	// revokedAt has the keys that the operator says were revoked at a version that the meter has yet to reach. None of them is in keys.
	revokedAt map[common.Hash]uint64
	// fellBack has the transactions whose latest admission the anonymous team gave, in place of a tentative sponsor.
	fellBack map[*evm.Tx]bool
}

type team struct {
	protocol.Team
	calls   *rate.Limiter
	changes *rate.Limiter // of what it sponsors; nil until the first

	tentative map[common.Address]bool // indexes Team.Tentative

	// These count the unsent charges too.
	total     protocol.Usage
	stateByIP map[string]int64
	gas       bucket

	stakes map[string]*stake // by payer.ip

	rounds
	listed bool // in Meter.unsent
}

type key struct {
	grant  *identity.Grant
	revoke context.CancelFunc
}

// A payer is the team that a transaction is charged to, and who sent it.
type payer struct {
	*team
	ip string // of a client without a key; empty if the client showed one
	in *round // once it has been admitted
}

// NewMeter returns a meter that knows only the anonymous team until it is Run.
func NewMeter(anonymous cluster.Quota) *Meter {
	m := &Meter{
		now: time.Now, life: rand.Uint64(), loaded: make(chan struct{}), gateways: 1,
		teams: map[string]*team{}, keys: map[common.Hash]key{}, sponsors: map[common.Address]*team{},
		revokedAt: map[common.Hash]uint64{}, fellBack: map[*evm.Tx]bool{}, admitted: map[*team]int{},
	}
	m.configure(protocol.Team{Name: cluster.Anonymous, Quota: anonymous})
	return m
}

// Admit charges for a transaction that is about to be submitted, or else charges nothing and returns a refusal.
// The client is named as by package identity; the empty client is never refused or charged.
// The function that it returns replaces that charge by what really ran, which is nil if nothing did.
// After an outcome without a verdict, the charge stands.
func (m *Meter) Admit(client string, tx *evm.Tx, predicted *evm.Result) (charge func(*entry.Outcome), _ *protocol.Refusal) {
	return m.admit(client, tx.To, predictedUse(tx, predicted))
}

// AdmitOnceLoaded is Admit for a meter that is Run. Until that has read the teams, it knows no sponsor and not the anonymous team's present quota.
func (m *Meter) AdmitOnceLoaded(client string, tx *evm.Tx, predicted *evm.Result) (charge func(*entry.Outcome), _ *protocol.Refusal) {
	if client != "" && !m.Loaded() {
		return nil, protocol.Postponed
	}
	return m.Admit(client, tx, predicted)
}

func (m *Meter) admit(client string, to *common.Address, expected use) (func(*entry.Outcome), *protocol.Refusal) {
	if client == "" {
		return func(*entry.Outcome) {}, nil
	}
	deposit, now := expected.deposit(), m.now()
	m.mu.Lock()
	defer m.mu.Unlock()
	first := m.payerOf(client, to)
	p, refusal := m.choose(first, to, func(p payer) *protocol.Refusal {
		p.gas.drain(p.Quota, now)
		return p.check(expected)
	})
	if refusal != nil {
		return nil, refusal
	}
	staked, ok := p.putAtStake(expected.signedGas, m.gateways, now)
	if !ok {
		return nil, protocol.Postponed
	}
	p.in = m.beginAdmission(p.team, expected.tx)
	p.add(deposit)
	if delete(m.fellBack, expected.tx); p.team != first.team {
		m.fellBack[expected.tx] = true
	}
	return func(o *entry.Outcome) {
		if o != nil && o.Verdict == 0 {
			m.settle(p, staked, use{tx: expected.tx}, use{})
		} else {
			m.settle(p, staked, deposit, actualUse(o))
		}
		m.endAdmission(p.team, expected.tx)
	}, nil
}

// beginAdmission returns the round that takes a transaction's charges until endAdmission. The caller holds the lock.
func (m *Meter) beginAdmission(t *team, tx *evm.Tx) *round {
	m.admitted[t]++
	return t.enter(tx)
}

func (m *Meter) endAdmission(t *team, tx *evm.Tx) {
	m.mu.Lock()
	defer m.mu.Unlock()
	t.leave(tx)
	if m.admitted[t]--; m.admitted[t] == 0 {
		delete(m.admitted, t)
	}
}

// Charged follows Admit, and says whom that has charged. The submission must say so too, or the sequencers will take the charge back.
func (m *Meter) Charged(client string, tx *evm.Tx) protocol.Payer {
	if client == "" {
		return protocol.Payer{}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.payerOf(client, tx.To)
	if m.fellBack[tx] {
		p.team = m.teams[cluster.Anonymous]
	}
	return protocol.Payer{Life: m.life, Round: p.roundOf(tx).number, Team: p.Name, IP: p.sharingIP()}
}

// Extend follows Admit, and admits more than that was asked for, until release is called. spare is at least as much as more.
// It has any number of bytes if the quota has room for the worst that all the client's unfinished transactions can do.
func (m *Meter) Extend(client string, tx *evm.Tx, more protocol.Addition) (spare protocol.Addition, release func(), _ *protocol.Refusal) {
	if client == "" {
		return protocol.Addition{StateBytes: protocol.AnyBytes, Deploys: true}, func() {}, nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	first := m.payerOf(client, tx.To)
	if m.fellBack[tx] {
		first.team = m.teams[cluster.Anonymous]
	}
	p, refusal := m.choose(first, tx.To, func(p payer) *protocol.Refusal { return p.checkAddition(more.StateBytes, more.Deploys) })
	if refusal != nil {
		return spare, nil, refusal
	}
	spare = protocol.Addition{StateBytes: more.StateBytes, Deploys: p.Quota.Deploy}
	if p.hasRoomFor(more.StateBytes + p.bytesAtStake()) {
		spare.StateBytes = protocol.AnyBytes
	}
	if more.StateBytes == 0 {
		return spare, func() {}, nil
	}
	deposit := use{growth: entry.Growth{Permanent: more.StateBytes}}
	p.in = m.beginAdmission(p.team, tx)
	p.add(deposit)
	return spare, func() {
		m.settle(p, wager{}, deposit, use{})
		m.endAdmission(p.team, tx)
	}, nil
}

// settle replaces a deposit by what ran. The payer stays the same, even if the contract's sponsor has changed.
func (m *Meter) settle(p payer, staked wager, deposit, actual use) {
	difference := actual.less(deposit)
	m.mu.Lock()
	defer m.mu.Unlock()
	p.release(staked)
	m.list(p.team)
	p.add(difference)
	if actual.gas > 0 {
		p.count(p.in, protocol.Usage{Transactions: 1})
	}
	delete(m.fellBack, deposit.tx)
	if p.ip != "" {
		return
	}
	for _, contract := range actual.growth.Created {
		if deposit.isIndirect(contract) {
			p.in.unsent.indirect = append(p.in.unsent.indirect, contract)
		} else {
			p.in.unsent.created = append(p.in.unsent.created, contract)
		}
	}
}

// choose returns the payer that passes a check, or counts a refusal. A wallet that would pass without a sponsor also passes with a tentative one.
func (m *Meter) choose(p payer, to *common.Address, check func(payer) *protocol.Refusal) (payer, *protocol.Refusal) {
	refusal := check(p)
	if refusal != nil && p.ip != "" && to != nil && p.tentative[*to] {
		anonymous := payer{team: m.teams[cluster.Anonymous], ip: p.ip}
		if second := check(anonymous); second == nil || second.Retry && !refusal.Retry {
			p, refusal = anonymous, second
		}
	}
	if m.list(p.team); refusal != nil {
		p.count(p.current(), protocol.Usage{Refused: 1})
	}
	return p, refusal
}

func (m *Meter) payerOf(client string, to *common.Address) payer {
	if identity.IsTeam(client) {
		t := m.teams[client]
		if t == nil { // another gateway, which handed the transaction over, heard of the team first
			t = m.configure(protocol.Team{Name: client, Quota: cluster.NoQuota})
		}
		return payer{team: t}
	}
	if to != nil {
		if sponsor := m.sponsors[*to]; sponsor != nil {
			return payer{team: sponsor, ip: client}
		}
	}
	return payer{team: m.teams[cluster.Anonymous], ip: client}
}

// list has the team's charges go into the next report.
func (m *Meter) list(t *team) {
	if !t.listed {
		t.listed = true
		m.unsent = append(m.unsent, t)
	}
}

// count adds what belongs to no contract or IP address.
func (t *team) count(in *round, used protocol.Usage) {
	t.total.Add(used)
	in.unsent.rest.Add(used)
}

// sharingIP returns the IP address whose share is charged, or "" if there is nothing to share.
func (p payer) sharingIP() string {
	if p.Quota.GasPerSecond == cluster.Unlimited && p.Quota.StateBytes == cluster.Unlimited {
		return ""
	}
	return p.ip
}

func (p payer) add(u use) {
	bytes := u.growth.Bytes()
	if u.gas == 0 && bytes == 0 && len(u.growth.Clearable) == 0 {
		return
	}
	ip := p.sharingIP()
	p.in.unsent.add(ip, u)
	p.in.unsent.noteQuota(p.Quota.GasPerSecond)
	p.spend(ip, u.gas)
	p.total.StateBytes += bytes
	p.addStateOf(ip, bytes)
}

func (p payer) check(expected use) *protocol.Refusal {
	if refusal := p.checkAddition(expected.growth.Bytes(), len(expected.growth.Created) > 0 || expected.mayDeploy); refusal != nil {
		return refusal
	}
	return p.checkGas()
}

func (p payer) checkAddition(bytes int64, deploys bool) *protocol.Refusal {
	if deploys && !p.Quota.Deploy {
		return p.refusal("may not deploy contracts")
	}
	return p.checkState(bytes)
}

// refusal words a refusal whose cause is the team's quota. To a client without a key, the reason must not give any figure away.
func (p payer) refusal(reason string, args ...any) *protocol.Refusal {
	who, advice := "team "+p.Name, ""
	switch {
	case p.Name == cluster.Anonymous:
		who, advice = "the anonymous client", " (show a team's API key to use its quota)"
	case p.ip != "":
		who = "this contract's sponsor"
	}
	return &protocol.Refusal{Message: "quota exceeded: " + who + " " + fmt.Sprintf(reason, args...) + advice}
}

// overShare words a refusal whose cause is what the client's own IP address has taken.
func (p payer) overShare(of string) *protocol.Refusal {
	return &protocol.Refusal{Message: "quota exceeded: your IP address, " + p.ip + ", has had its share of " + of}
}
