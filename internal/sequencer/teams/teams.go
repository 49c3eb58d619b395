// Package teams is the part of the sequencers' replicated state that holds the
// teams: their API keys, their quotas, the contracts and senders that they sponsor, and what they have used.
//
// It only keeps the books. Gateways enforce the quotas before they submit, so
// nothing here has a say in a transaction's position or outcome, except that a revoked key gets none saved.
//
// A transaction is charged when it is settled, and so exactly once: see charges.go. Only hosts know who paid for
// a key that is cleared, so they report the credits: see credits.go.
//
// A Registry is a pure function of the changes, reports and settlements applied to it, and of
// the log's clock that comes with each. It is not safe for concurrent use.
package teams

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// With these, a list of all teams stays within limits.ListBytes.
	maxTeams      = 50_000  // and a team's number fits entry.Entry.Payer
	maxKeys       = 16      // of one team
	maxSponsored  = 100_000 // by all teams
	maxRepliedIPs = 50_000  // in all the accounts of one reply
)

// A name has no dot or colon, so that it can't be taken for a client's address.
var validName = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,62}$`)

// A Registry holds every team. Teams are never removed: their state stays on the hosts.
type Registry struct {
	state      State
	byName     map[string]int            // indexes state.Teams
	sponsors   map[common.Address]string // by contract
	byContract map[common.Address]int    // indexes state.Contracts

	vouchers      map[voucherKey]int // indexes state.Vouchers
	voucherCounts map[uint16]int     // by team
}

// New returns a registry that has only the anonymous team.
func New(anonymous cluster.Quota) *Registry {
	team := protocol.Team{Name: cluster.Anonymous, Quota: anonymous, CallsPerSecond: cluster.Unlimited}
	return Restore(State{Version: 1, Teams: []record{{Team: team, Changed: 1, Charged: 1}}})
}

// Restore takes over a state that came from State.
func Restore(state State) *Registry {
	r := &Registry{state: state, byName: map[string]int{}, sponsors: map[common.Address]string{}, byContract: map[common.Address]int{}}
	r.vouchers = make(map[voucherKey]int, len(state.Vouchers))
	r.indexVouchers()
	if state.Reports == nil {
		r.state.Reports = map[string]lastReport{}
	}
	for i := range state.Teams {
		team := &state.Teams[i].Team
		r.byName[team.Name] = i
		r.indexSponsored(nil, team)
	}
	for i := range state.Contracts {
		r.byContract[state.Contracts[i].Address] = i
	}
	return r
}

// State returns a copy that later changes leave alone.
func (r *Registry) State() State {
	state := r.state
	state.Teams, state.Reports, state.Contracts = slices.Clone(state.Teams), maps.Clone(state.Reports), slices.Clone(state.Contracts)
	for i := range state.Contracts {
		state.Contracts[i].Holders = slices.Clone(state.Contracts[i].Holders)
	}
	for i := range state.Teams {
		t := &state.Teams[i]
		t.GasDebt, t.StateByIP, t.ClearedByIP = t.GasDebt.Clone(), maps.Clone(t.StateByIP), maps.Clone(t.ClearedByIP)
	}
	state.Groups, state.Unclaimed, state.Vouchers = slices.Clone(state.Groups), slices.Clone(state.Unclaimed), slices.Clone(state.Vouchers)
	for i := range state.Groups {
		g := &state.Groups[i]
		g.Teams, g.Contracts = slices.Clone(g.Teams), slices.Clone(g.Contracts)
	}
	return state
}

// AnonymousQuota returns that of the clients without a key.
func (r *Registry) AnonymousQuota() cluster.Quota {
	return r.state.Teams[r.byName[cluster.Anonymous]].Team.Quota
}

// Change applies a change, or else nothing of it.
func (r *Registry) Change(c *protocol.TeamChange, clockMs int64) *protocol.TeamChanged {
	i, known := r.byName[c.Name]
	next := record{Team: protocol.Team{Name: c.Name, Quota: cluster.NoQuota, CallsPerSecond: cluster.Unlimited}}
	if known {
		next = r.state.Teams[i]
	}
	// A key is random, so an addition that brings one the team has is the same request again.
	if known && c.Add && len(c.NewKeys) > 0 && slices.Contains(next.Team.Keys, c.NewKeys[0]) {
		return &protocol.TeamChanged{Version: r.state.Version}
	}
	next.GasDebt = next.GasDebt.Clone() // the change may be refused
	next.advance(clockMs)               // under the old quota
	sponsoredBefore, gasBefore := next.Team.Sponsored, next.Team.Quota.GasPerSecond
	var err error
	switch {
	case known && c.Add:
		err = fmt.Errorf("team %s exists already", c.Name)
	case !known && !c.Add:
		err = fmt.Errorf("there is no team %q", c.Name)
	case !validName.MatchString(c.Name):
		err = fmt.Errorf("team name %q: use up to 63 lower-case letters, digits, hyphens and underscores, starting with a letter", c.Name)
	case !known && len(r.state.Teams) >= maxTeams:
		err = fmt.Errorf("a network has at most %d teams", maxTeams)
	default:
		err = cmp.Or(edit(&next.Team, c), r.editSponsored(&next, c))
	}
	if err != nil {
		return &protocol.TeamChanged{Refusal: err.Error()}
	}
	r.indexSponsored(sponsoredBefore, &next.Team)
	next.GasDebt.Convert(next.Team.Quota.GasPerSecond, gasBefore)
	r.state.Version++
	next.Changed, next.Charged = r.state.Version, r.state.Version
	if known {
		r.state.Teams[i] = next
	} else {
		r.byName[c.Name], r.state.Teams = len(r.state.Teams), append(r.state.Teams, next)
	}
	return &protocol.TeamChanged{Version: r.state.Version}
}

func edit(t *protocol.Team, c *protocol.TeamChange) error {
	set(&t.Quota.GasPerSecond, c.GasPerSecond)
	set(&t.Quota.StateBytes, c.StateBytes)
	set(&t.Quota.Deploy, c.Deploy)
	set(&t.CallsPerSecond, c.CallsPerSecond)
	// The old list may be shared with a reply or a snapshot.
	t.Keys = append(slices.DeleteFunc(slices.Clone(t.Keys), func(key common.Hash) bool {
		return slices.Contains(c.RevokedKeys, key) || slices.Contains(c.NewKeys, key)
	}), c.NewKeys...)
	switch anonymous := t.Name == cluster.Anonymous; {
	case anonymous && len(t.Keys) > 0:
		return errors.New("the anonymous team can have no key")
	case anonymous && c.CallsPerSecond != nil:
		return errors.New("calls without a key are limited for each address, by limits.callsPerSecond in the cluster file")
	case len(t.Keys) > maxKeys:
		return fmt.Errorf("a team has at most %d keys: revoke one first", maxKeys)
	case t.CallsPerSecond < 1 && t.CallsPerSecond != cluster.Unlimited:
		return errors.New("a team needs at least one call a second: to shut it out, revoke its keys")
	}
	return t.Quota.Validate()
}

func set[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

// Read answers protocol.Teams.
func (r *Registry) Read(request *protocol.TeamsRequest, clockMs int64) *protocol.TeamsReply {
	reply := &protocol.TeamsReply{Version: r.state.Version, Count: len(r.state.Teams)}
	if request.Top > 0 {
		for _, i := range r.top(request.Top, clockMs) {
			t := &r.state.Teams[i]
			reply.Teams, reply.Accounts = append(reply.Teams, t.Team), append(reply.Accounts, t.account(clockMs))
		}
		return reply
	}
	reply.Accounts = make([]protocol.Account, 0, len(r.state.Teams))
	if request.Vouchers {
		reply.Vouchers, reply.AllVouchers = r.vouchersAfter(request.After)
	}
	ips := 0
	for i := range r.state.Teams {
		t := &r.state.Teams[i]
		if t.Changed > request.After {
			reply.Teams, reply.Numbers = append(reply.Teams, t.Team), append(reply.Numbers, r.NumberOf(t.Team.Name))
		}
		if t.Charged <= request.After {
			continue
		}
		account := t.account(clockMs)
		account.StateByIP = t.largeIPs()
		ips += len(account.StateByIP) + len(account.GasDebt.ByIP)
		if ips > maxRepliedIPs { // the quota still holds, but its shares are less exact
			account.StateByIP, account.GasDebt = nil, protocol.GasDebt{Rest: account.GasDebt.Total()}
		}
		reply.Accounts = append(reply.Accounts, account)
	}
	return reply
}

// top returns the n teams that used most gas lately, the n that were refused most, and the n with most state.
func (r *Registry) top(n int, clockMs int64) (indexes []int) {
	type score struct {
		index int
		value int64
	}
	var best [3][]score
	for i := range r.state.Teams {
		a := r.state.Teams[i].account(clockMs)
		for j, value := range [...]int64{a.Recent.Gas, a.Recent.Refused, a.Total.StateBytes} {
			if scores := best[j]; value > 0 && (len(scores) < n || value > scores[n-1].value) {
				at, _ := slices.BinarySearchFunc(scores, value, func(s score, v int64) int { return cmp.Compare(v, s.value) })
				best[j] = slices.Insert(scores, at, score{i, value})[:min(len(scores)+1, n)]
			}
		}
	}
	for _, s := range slices.Concat(best[:]...) {
		if !slices.Contains(indexes, s.index) {
			indexes = append(indexes, s.index)
		}
	}
	return indexes
}
