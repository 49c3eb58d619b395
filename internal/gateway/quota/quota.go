// Package quota holds each team to its quota at one gateway, and knows the teams' API keys.
//
// The accounts are in the sequencers' replicated state, which charges each transaction when it is settled. A Meter reads them twice
// a second (see Run), and adds its own transactions that they do not have yet (see charges.go). So no transaction waits for the
// accounts, and a team that spreads over many gateways can get ahead of its quota only for that long. Gas
// that it took too soon is a debt, which it waits off.
//
// A client with a key pays from its team's quota. One without pays from that of the
// team that sponsors the contract which it calls, or else from the anonymous team's.
// That also takes what a tentative sponsor refuses. Before either, other teams may volunteer: see volunteers.go.
// Such clients share a quota by the rule of package share: an IP address may take
// more only while it holds less than is free. The rule for gas is in gas.go, and for state in state.go.
//
// The caller's duties, for each new transaction:
//
//  1. Call Admit before each submission until it is saved, with the prediction that is to be submitted.
//     If a lane is to predict it again, call Extend too, and hold the lane to that.
//  2. If that fails, refuse the transaction, unless the log has it: a duplicate
//     gets the original's answer, and what is saved must run. After protocol.Postponed it may wait instead.
//     A refusal that has OfRun set is only as true as the run that it judged.
//  3. Otherwise call the function that Admit returned, once and in any case: until then the transaction is at stake (stake.go).
package quota

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/nospace"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/uptime"
)

// A Meter is safe for concurrent use. Admit never waits for the network.
type Meter struct {
	// Full has the groups that take no more state. The leader names them with the accounts.
	Full nospace.Groups

	now    func() time.Time
	life   uint64        // of its reports
	loaded chan struct{} // closed once the teams are known

	keysIgnored context.Context // ends with the first team
	heedKeys    context.CancelFunc

	uptime   func() time.Duration // counts suspension
	leaseEnd atomic.Int64         // an uptime

	mu        sync.Mutex
	version   uint64
	gateways  int64 // in the network
	teams     map[string]*team
	keys      map[common.Hash]key
	sponsors  map[common.Address]*team // by contract
	charges   []*charge                // that the accounts do not include
	refusals  map[*team]int64          // that have yet to be reported
	credits   creditWaits
	askOwners func([]entry.Key) []uint16 // nil until the meter is Run
	// renewed is nil while the lease on the keys is known to hold. See lease.go.
	renewed chan struct{}
	// standIns has the team that gave a transaction's latest admission, if that was a volunteer, or the anonymous team in place of a tentative sponsor.
	standIns map[*evm.Tx]*team

	numbered map[uint16]*team
	vouchers map[common.Address][]*voucher // by sender. Each is also in its team's map
	sweptAt  time.Time
}

type team struct {
	protocol.Team
	number  uint16 // as in entry.Entry.Payer, if the sequencers have said it
	calls   *rate.Limiter
	events  *rate.Limiter
	changes *rate.Limiter // of what it sponsors; nil until the first

	tentative map[common.Address]bool // indexes Team.Tentative

	vouchers map[common.Address]*voucher // by sender
	listed   []VoucherUse                // the same, or nil since they last changed

	account   protocol.Account // the sequencers'
	accountAt time.Time

	// These are that account, and the team's part of Meter.charges and Meter.refusals.
	total     protocol.Usage
	stateByIP map[string]int64
	gas       bucket
	// predictedBytes is the part of that state whose transactions have not ended.
	predictedBytes int64

	lingering map[string]int64 // by IP address, the part of that state whose charges are older than stakeAge
	ceilings  map[string]int64 // on the state of IP addresses. See noteExcess

	stakes    map[string]*stake        // by payer.ip
	inquiries map[common.Hash]*inquiry // of its transactions
	clearing  map[entry.Key]bool       // the slots that make room for its charges. See takeRoom
	clearings uint64                   // how many charges have needed any
}

// A payer is the team that a transaction is charged to, and who sent it.
type payer struct {
	*team
	ip string // of a client without a key; empty if the client showed one
}

// NewMeter returns a meter that knows only the anonymous team until it is Run.
func NewMeter(anonymous cluster.Quota) *Meter {
	m := &Meter{
		now: time.Now, uptime: uptime.Now, life: rand.Uint64(), loaded: make(chan struct{}), gateways: 1,
		teams: map[string]*team{}, keys: map[common.Hash]key{}, sponsors: map[common.Address]*team{},
		standIns: map[*evm.Tx]*team{}, refusals: map[*team]int64{},
		numbered: map[uint16]*team{}, vouchers: map[common.Address][]*voucher{},
		credits: creditWaits{map[payer]time.Time{}, map[common.Hash]time.Time{}},
	}
	m.keysIgnored, m.heedKeys = context.WithCancel(context.Background())
	m.configure(protocol.Team{Name: cluster.Anonymous, Quota: anonymous})
	return m
}

// Admit charges for a transaction that is about to be submitted, or else charges nothing and returns a refusal.
// The client is named as by package identity; the empty client is never refused or charged.
// The function that it returns replaces that charge by what really ran, which is nil if nothing did.
// After an outcome without a verdict, the charge stands until the accounts are next read.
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

// AdmitIfRoom returns AdmitOnceLoaded, but for first refusing what would add state to a full group. No team's account counts that.
func (m *Meter) AdmitIfRoom(placed func() *placement.Map) func(string, *evm.Tx, *evm.Result) (func(*entry.Outcome), *protocol.Refusal) {
	groupOf := func(a common.Address) entry.Group { return placed().GroupOf(a) }
	return func(client string, tx *evm.Tx, predicted *evm.Result) (func(*entry.Outcome), *protocol.Refusal) {
		if refusal := m.Full.Check(tx.From, predicted, groupOf); refusal != nil {
			return nil, refusal
		}
		return m.AdmitOnceLoaded(client, tx, predicted)
	}
}

func (m *Meter) admit(client string, to *common.Address, expected use) (func(*entry.Outcome), *protocol.Refusal) {
	if client == "" {
		return func(*entry.Outcome) {}, nil
	}
	now := m.now()
	m.mu.Lock()
	defer m.mu.Unlock()
	usual := m.payerOf(client, to)
	check := func(p payer) *protocol.Refusal {
		p.gas.drain(p.Quota, now)
		return m.check(p, expected)
	}
	var willing payer // a volunteer that may yet pay
	var later *protocol.Refusal
	for _, p := range m.volunteers(usual, &expected) {
		refusal := check(p)
		if refusal == nil {
			if charge := m.begin(p, usual, expected, now); charge != nil {
				return charge, nil
			}
			refusal = protocol.Postponed
		}
		if later == nil && mayPass(refusal) {
			willing, later = p, refusal
		}
	}
	p, refusal := m.choose(usual, to, check)
	switch {
	case refusal == nil:
	case later != nil && !mayPass(refusal):
		return nil, m.counted(willing.team, later, false)
	default:
		expected.growth, expected.cleared = entry.Growth{}, nil
		_, ofAnyRun := m.choose(usual, to, check)
		return nil, m.counted(p.team, refusal, m.mayHaveVolunteers(usual, expected.tx) || ofAnyRun == nil || ofAnyRun.Message != refusal.Message)
	}
	if charge := m.begin(p, usual, expected, now); charge != nil {
		return charge, nil
	}
	return nil, protocol.Postponed
}

func mayPass(refusal *protocol.Refusal) bool { return refusal == protocol.Postponed || refusal.Retry }

// begin charges a payer that has passed its check, and returns what Admit does. It returns nil if the transaction must wait for others to end.
func (m *Meter) begin(p, usual payer, expected use, now time.Time) func(*entry.Outcome) {
	if p.isAheadOfAccounts(expected.growth.Bytes(), m.gateways) {
		return nil
	}
	staked, ok := p.putAtStake(expected.signedGas, m.gateways, now)
	if !ok {
		return nil
	}
	needsRoom := m.mustInquire(p, &expected) // before its own charge counts
	c := m.addCharge(p, protocol.Usage{Gas: expected.gas, StateBytes: expected.growth.Added()}, now)
	if needsRoom {
		c.takeRoom(expected.cleared)
	}
	if p.ip != "" && expected.tx != nil {
		c.voucher = p.vouchers[expected.tx.From]
		c.setVouched(expected.gas)
	}
	if delete(m.standIns, expected.tx); p.team != usual.team {
		m.standIns[expected.tx] = p.team
	}
	return func(o *entry.Outcome) {
		m.mu.Lock()
		defer m.mu.Unlock()
		p.release(staked)
		m.endCharge(c, o)
		m.credits.expect(p, o, m.now())
		delete(m.standIns, expected.tx)
	}
}

// Charged follows Admit, and says whom that has charged. The submission must say so too: the sequencers charge by it.
func (m *Meter) Charged(client string, tx *evm.Tx) protocol.Payer {
	if client == "" {
		return protocol.Payer{}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.payerOf(client, tx.To)
	standIn := m.standIns[tx]
	p.team = cmp.Or(standIn, p.team)
	return protocol.Payer{
		Team: p.Name, IP: p.sharingIP(), GasPerSecond: p.Quota.GasPerSecond,
		HasKey: p.ip == "", IsDirect: tx.To == nil && !evm.IsUnprotected(tx.Raw),
		IsTentative: p.isTentative(tx.To) || standIn != nil && standIn.Name != cluster.Anonymous,
	}
}

// Extend follows Admit, and admits more than that was asked for, until release is called. spare is at least as much as more.
// It has any number of bytes if the quota has room for the worst that all the client's unfinished transactions can do.
func (m *Meter) Extend(client string, tx *evm.Tx, more protocol.Addition) (spare protocol.Addition, release func(), _ *protocol.Refusal) {
	if client == "" {
		return protocol.Addition{StateBytes: protocol.AnyBytes, Deploys: true}, func() {}, nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	usual := m.payerOf(client, tx.To)
	first := payer{cmp.Or(m.standIns[tx], usual.team), usual.ip}
	check := func(p payer) *protocol.Refusal { return m.checkAddition(p, tx, more.StateBytes, more.Deploys) }
	p, refusal := m.choose(first, tx.To, check)
	if isVolunteer := first != usual && first.Name != cluster.Anonymous; refusal != nil && isVolunteer {
		p, refusal = m.choose(usual, tx.To, check)
	}
	if refusal != nil {
		return spare, nil, m.counted(p.team, refusal, true)
	}
	spare = protocol.Addition{StateBytes: more.StateBytes, Deploys: p.Quota.Deploy}
	if p.hasRoomFor(more.StateBytes + p.bytesAtStake()) {
		spare.StateBytes = protocol.AnyBytes
	}
	if more.StateBytes == 0 {
		return spare, func() {}, nil
	}
	c := m.addCharge(p, protocol.Usage{StateBytes: more.StateBytes}, m.now())
	return spare, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.endCharge(c, nil)
	}, nil
}

// choose returns the payer that passes a check, or the one that refuses. A wallet that would pass without a sponsor also passes with a tentative one.
func (m *Meter) choose(p payer, to *common.Address, check func(payer) *protocol.Refusal) (payer, *protocol.Refusal) {
	refusal := check(p)
	if refusal != nil && p.isTentative(to) {
		anonymous := payer{team: m.teams[cluster.Anonymous], ip: p.ip}
		if second := check(anonymous); second == nil || second.Retry && !refusal.Retry {
			p, refusal = anonymous, second
		}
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

// isTentative reports whether the payer is only the tentative sponsor of a wallet's call.
func (p payer) isTentative(to *common.Address) bool {
	return p.ip != "" && to != nil && p.tentative[*to]
}

// sharingIP returns the IP address whose share is charged, or "" if there is nothing to share.
func (p payer) sharingIP() string {
	if p.Quota.GasPerSecond == cluster.Unlimited && p.Quota.StateBytes == cluster.Unlimited {
		return ""
	}
	return p.ip
}

func (m *Meter) check(p payer, expected use) *protocol.Refusal {
	others, known := m.othersBytes(p, &expected)
	if !known {
		return protocol.Postponed
	}
	if p.isWellPastShare() { // no host knows which address has filled a slot
		others = expected.growth.Cleared()
	}
	if refusal := m.checkAddition(p, expected.tx, expected.growth.Bytes()+others, len(expected.growth.Created) > 0 || expected.mayDeploy); refusal != nil {
		return refusal
	}
	return p.checkGas()
}

func (m *Meter) checkAddition(p payer, tx *evm.Tx, bytes int64, deploys bool) *protocol.Refusal {
	if deploys && !p.Quota.Deploy {
		return p.refusal("may not deploy contracts")
	}
	refusal := p.checkState(bytes)
	if refusal != nil && m.credits.shouldWait(p, tx, m.now()) {
		return protocol.Postponed
	}
	if refusal != nil && p.predictedBytes > 0 {
		refusal.OfPredictions = p.hasRoomFor(bytes - p.predictedBytes)
	}
	return refusal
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
