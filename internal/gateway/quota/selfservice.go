package quota

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// This file is what a team may ask for itself.

const (
	// reportWait is how long a charge takes to reach the accounts, and a change to reach the gateways, if all is well.
	reportWait = 2 * syncInterval
	// sponsorWait bounds a change of sponsorship while no sequencer leads.
	sponsorWait = 8 * time.Second
	// A team may ask one gateway for so many changes a second, after a burst. Each is a record in the log.
	changesPerSecond, changesBurst = 10, 100
)

var errNoKey = errors.New("this method is for a team: add its API key to the URL as ?key=…, or send it as a bearer token")

// A Statement is a team's quota and its use. A quota of -1 is no limit.
type Statement struct {
	Team           string           `json:"team"`
	Quota          cluster.Quota    `json:"quota"`
	CallsPerSecond int64            `json:"callsPerSecond"`
	Total          protocol.Usage   `json:"total"`
	GasOwed        int64            `json:"gasOwed"`
	Sponsored      []common.Address `json:"sponsored"`
	Senders        []VoucherUse     `json:"senders"`
}

// teamOf returns the team whose key a client showed. The caller holds the lock.
func (m *Meter) teamOf(client string) (*team, error) {
	if t := m.teams[client]; t != nil && identity.IsTeam(client) {
		return t, nil
	}
	return nil, errNoKey
}

// Statement describes a client's own team, from the gateway's copy of its account.
func (m *Meter) Statement(client string) (*Statement, error) {
	s, err := m.statement(client)
	if err == nil {
		s.Senders = inForce(s.Senders, m.now())
	}
	return s, err
}

func (m *Meter) statement(client string) (*Statement, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	t, err := m.teamOf(client)
	if err != nil {
		return nil, err
	}
	t.gas.drain(t.Quota, m.now())
	s := &Statement{Team: t.Name, Quota: t.Quota, CallsPerSecond: t.CallsPerSecond, Total: t.total, Sponsored: append([]common.Address{}, t.Sponsored...)}
	s.Total.StateBytes, s.Senders = max(s.Total.StateBytes, 0), t.voucherUses()
	if t.Quota.GasPerSecond != cluster.Unlimited {
		s.GasOwed = t.gas.debt.Total()
	}
	return s, nil
}

// Sponsor has a client's own team begin or stop sponsoring a contract or a sender.
// It returns once this gateway has the change, and the others have had the time to read it.
func (m *Meter) Sponsor(ctx context.Context, n *peers.Network, client string, request protocol.Sponsorship) error {
	if err := m.allowChange(client); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, sponsorWait)
	defer cancel()
	request.Team, request.Key = client, identity.KeyOf(ctx)
	changed, _, err := peers.AskLeader(ctx, n, protocol.ChangeSponsorship, &request)
	// The contract may have been deployed a moment ago, through any gateway, and the accounts not know of it yet.
	for try := 0; try < 3 && request.Voucher == nil && rpc.CodeOf(err) == rpc.Invalid; try++ {
		time.Sleep(reportWait)
		changed, _, err = peers.AskLeader(ctx, n, protocol.ChangeSponsorship, &request)
	}
	if rpc.CodeOf(err) == rpc.Invalid {
		return err
	}
	if err != nil {
		return fmt.Errorf("the change may or may not have been made, so ask again: %w", err)
	}
	time.Sleep(reportWait)
	for m.knownVersion() < changed.Version && ctx.Err() == nil {
		time.Sleep(syncInterval / 10)
	}
	return nil
}

func (m *Meter) allowChange(client string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	t, err := m.teamOf(client)
	if err != nil {
		return err
	}
	if t.changes == nil {
		t.changes = rate.NewLimiter(changesPerSecond, changesBurst)
	}
	if !t.changes.Allow() {
		return fmt.Errorf("a team may change %d sponsorships a second: try again later", changesPerSecond)
	}
	return nil
}

// setSponsored puts a team's new list of contracts in force.
func (m *Meter) setSponsored(t *team, contracts, tentative []common.Address) {
	t.tentative = make(map[common.Address]bool, len(tentative))
	for _, contract := range tentative {
		t.tentative[contract] = true
	}
	for _, contract := range t.Sponsored {
		if m.sponsors[contract] == t { // its next sponsor may have come earlier in the same reply
			delete(m.sponsors, contract)
		}
	}
	for _, contract := range contracts {
		m.sponsors[contract] = t
	}
}
