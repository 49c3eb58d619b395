// Package teams is the frozen copy of version 1's sequencer/teams, cut down to what the replay of its records needs.
package teams

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/version1"
)

const (
	maxTeams     = 50_000  // and a team's number fits version1.Entry.Payer
	maxKeys      = 16      // of one team
	maxSponsored = 100_000 // by all teams

	periodMs = 1000 * version1.RecentSeconds
)

// A name has no dot or colon, so that it can't be taken for a client's address.
var validName = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,62}$`)

// A Registry holds every team. Teams are never removed: their state stays on the hosts.
type Registry struct {
	state      State
	byName     map[string]int            // indexes state.Teams
	sponsors   map[common.Address]string // by contract
	byContract map[common.Address]int    // indexes state.Contracts
	byPayer    map[version1.Payer]int    // indexes state.Books
}

// New returns a registry that has only the anonymous team.
func New(anonymous version1.Quota) *Registry {
	team := version1.Team{Name: version1.Anonymous, Quota: anonymous, CallsPerSecond: version1.Unlimited}
	return Restore(State{Version: 1, Teams: []record{{Team: team, Changed: 1, Charged: 1}}})
}

// Restore takes over a state that came from State.
func Restore(state State) *Registry {
	r := &Registry{state: state, byName: map[string]int{}, sponsors: map[common.Address]string{}, byContract: map[common.Address]int{}}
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
	r.byPayer = map[version1.Payer]int{}
	for i := range state.Books {
		r.byPayer[state.Books[i].Payer] = i
	}
	return r
}

// State returns the registry's own, which the caller must not change.
func (r *Registry) State() *State { return &r.state }

// Change applies a change, or else nothing of it.
func (r *Registry) Change(c *version1.TeamChange, clockMs int64) {
	i, known := r.byName[c.Name]
	next := record{Team: version1.Team{Name: c.Name, Quota: version1.NoQuota, CallsPerSecond: version1.Unlimited}}
	if known {
		next = r.state.Teams[i]
	}
	// A key is random, so an addition that brings one the team has is the same request again.
	if known && c.Add && len(c.NewKeys) > 0 && slices.Contains(next.Team.Keys, c.NewKeys[0]) {
		return
	}
	next.advance(clockMs) // under the old quota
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
		return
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
}

func edit(t *version1.Team, c *version1.TeamChange) error {
	set(&t.Quota.GasPerSecond, c.GasPerSecond)
	set(&t.Quota.StateBytes, c.StateBytes)
	set(&t.Quota.Deploy, c.Deploy)
	set(&t.CallsPerSecond, c.CallsPerSecond)
	// The old list may be shared with a reply or a snapshot.
	t.Keys = append(slices.DeleteFunc(slices.Clone(t.Keys), func(key common.Hash) bool {
		return slices.Contains(c.RevokedKeys, key) || slices.Contains(c.NewKeys, key)
	}), c.NewKeys...)
	switch anonymous := t.Name == version1.Anonymous; {
	case anonymous && len(t.Keys) > 0:
		return errors.New("the anonymous team can have no key")
	case anonymous && c.CallsPerSecond != nil:
		return errors.New("calls without a key are limited for each address, by limits.callsPerSecond in the cluster file")
	case len(t.Keys) > maxKeys:
		return fmt.Errorf("a team has at most %d keys: revoke one first", maxKeys)
	case t.CallsPerSecond < 1 && t.CallsPerSecond != version1.Unlimited:
		return errors.New("a team needs at least one call a second: to shut it out, revoke its keys")
	}
	return t.Quota.Validate()
}

func set[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

// Report adds a gateway's charges, unless it has been applied before.
func (r *Registry) Report(report *version1.UsageReport, clockMs int64) {
	if last := r.state.Reports[report.Gateway]; last.Life == report.Life && report.Number <= last.Number {
		return
	}
	r.state.Reports[report.Gateway] = lastReport{report.Life, report.Number}
	r.state.Version++
	var then deferred
	for j := range report.Teams {
		used := &report.Teams[j]
		if i, known := r.byName[used.Team]; known {
			sum := r.enter(i, used, clockMs, &then)
			r.state.Teams[i].Current.Add(sum)
			r.reported(report, used, clockMs, &then)
		}
	}
	r.finish(&then)
}

// deferred is what must wait until all charges of a report or a correction have been entered.
type deferred struct {
	cleared []clearing
	byIP    map[int][]version1.IPUsage // by team
}

// enter charges a team, and returns the sum without the clearable state. The caller must call finish.
func (r *Registry) enter(team int, used *version1.TeamUsage, clockMs int64, then *deferred) version1.Usage {
	sum := r.state.Teams[team].charge(used, clockMs)
	r.state.Teams[team].Charged = r.state.Version
	then.cleared = append(then.cleared, r.holdOrClear(team, used.Clearable)...)
	if then.byIP == nil {
		then.byIP = map[int][]version1.IPUsage{}
	}
	then.byIP[team] = append(then.byIP[team], used.ByIP...)
	return sum
}

func (r *Registry) finish(then *deferred) {
	r.advanceCharges(then.cleared)
	uncovered := r.credit(then.cleared)
	for team, used := range then.byIP { // the order does not matter, since each touches only its own team
		r.state.Teams[team].countStateOfIPs(used, uncovered[team])
	}
}

// charge adds all of a team's part of a report but the clearable state, and the state of IP addresses.
func (t *record) charge(used *version1.TeamUsage, clockMs int64) version1.Usage {
	t.advance(clockMs)
	t.capStateOfIPs()
	sum := used.Usage
	owed := func(gas int64) int64 { return version1.OwedAt(t.Team.Quota.GasPerSecond, gas, used.GasPerSecond) }
	for _, ip := range used.ByIP {
		sum.Gas += ip.Gas
		t.GasDebt.Add(ip.IP, owed(ip.Gas))
	}
	t.GasDebt.Add("", owed(used.Usage.Gas))
	t.GasDebt.Unlist(version1.BurstSeconds * t.Team.Quota.GasPerSecond / listedDebts)
	t.Total.Add(sum)
	t.Created, t.Indirect = withLatest(t.Created, used.Created), withLatest(t.Indirect, used.Indirect)
	return sum
}

// advance brings the parts that depend on time up to date. Afterwards GasDebt shares no memory, and may be changed.
func (t *record) advance(clockMs int64) {
	t.GasDebt = t.GasDebt.Clone()
	t.GasDebt.Drain(t.Team.Quota, clockMs-t.AtMs)
	switch clockMs/periodMs - t.AtMs/periodMs {
	case 0:
	case 1:
		t.Previous, t.Current = t.Current, version1.Usage{}
	default:
		t.Previous, t.Current = version1.Usage{}, version1.Usage{}
	}
	t.AtMs = clockMs
}

// NumberOf returns a team's number for version1.Entry.Payer, which never changes, or 0 if there is no such team.
func (r *Registry) NumberOf(team string) uint16 {
	if i, known := r.byName[team]; known {
		return uint16(i + 1)
	}
	return 0
}

// usageOf returns what a transaction took, but for the clearable state.
func usageOf(gas uint64, growth *version1.Growth) version1.Usage {
	return version1.Usage{Transactions: int64(min(gas, 1)), Gas: int64(gas), StateBytes: growth.Permanent}
}
