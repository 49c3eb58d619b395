package version1

import (
	"errors"
	"maps"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

//msgp:tuple Payer Usage IPUsage GasDebt
//msgp:vartuple TeamUsage

// Anonymous is the team that pays for clients that show no API key, unless a sponsor does.
const Anonymous = "anonymous"

// Unlimited is the value of a quota that is never reached.
const Unlimited = -1

// A Quota bounds what one team may use of the whole network.
type Quota struct {
	GasPerSecond int64 `json:"gasPerSecond"`
	// StateBytes bounds the state that its transactions have added, less what has been cleared of that.
	StateBytes int64 `json:"stateBytes"`
	Deploy     bool  `json:"deploy"`
}

// NoQuota allows everything.
var NoQuota = Quota{GasPerSecond: Unlimited, StateBytes: Unlimited, Deploy: true}

// maxQuota leaves room to multiply a quota by a number of milliseconds.
const maxQuota = 1 << 48

// Validate rejects numbers that mean nothing.
func (q Quota) Validate() error {
	if min(q.GasPerSecond, q.StateBytes) < Unlimited || max(q.GasPerSecond, q.StateBytes) > maxQuota {
		return errors.New("a quota is a number from 0 to 2^48, or -1 for no limit")
	}
	return nil
}

// A Team is a client that the operator knows by name.
type Team struct {
	Name           string
	Quota          Quota
	CallsPerSecond int64         // at each gateway, or Unlimited
	Keys           []common.Hash // the SHA-256 of each API key
	// Sponsored are the contracts whose transactions it pays for, if their clients show no key.
	Sponsored []common.Address
	// Tentative are those of Sponsored that it took on itself, having created them only indirectly: see TeamUsage.
	// They may be somebody else's, so what its quota refuses of their transactions falls to the anonymous team.
	Tentative []common.Address
}

// A TeamChange adds a team or edits one. What is nil stays as it is.
type TeamChange struct {
	Name           string
	Add            bool // the team must be new
	GasPerSecond   *int64
	StateBytes     *int64
	CallsPerSecond *int64
	Deploy         *bool
	NewKeys        []common.Hash
	RevokedKeys    []common.Hash
	Sponsor        []common.Address
	Unsponsor      []common.Address
	// ByTeam means that the team asks, and not the operator. It may sponsor only contracts that it has deployed.
	ByTeam bool
}

// A Usage is what a team's transactions took.
type Usage struct {
	Transactions int64 `json:"transactions"`
	Refused      int64 `json:"refused"` // submissions that a quota turned away
	Gas          int64 `json:"gas"`
	StateBytes   int64 `json:"stateBytes"`
}

// Add adds other to u.
func (u *Usage) Add(other Usage) {
	u.Transactions += other.Transactions
	u.Refused += other.Refused
	u.Gas += other.Gas
	u.StateBytes += other.StateBytes
}

// A UsageReport holds what a gateway has charged since its report before.
// An amount is negative where it corrects an estimate, or where state was cleared.
type UsageReport struct {
	Gateway string
	Life    uint64 // drawn anew at each start
	Number  uint64 // counts the reports of one life, from 1
	Teams   []TeamUsage
}

// A Payer is the team that a gateway has charged for a transaction, and the Life and Round under which it reports that. The zero value is nobody.
type Payer struct {
	Life, Round uint64
	Team        string
	IP          string // whose share of the team's quota was charged, if any. See IPUsage
}

// A TeamUsage is one team's part of a report.
type TeamUsage struct {
	Team string
	// Usage leaves out the gas that is in ByIP, and the state that is in Clearable.
	Usage     Usage
	Clearable []ContractBytes
	ByIP      []IPUsage
	// Created are the contracts that transactions with the team's own keys created, but for those in Indirect.
	Created []common.Address
	// GasPerSecond is the highest quota under which any of the gas was taken, or 0 if there is no gas. See OwedAt.
	GasPerSecond int64
	// Indirect are those that came from a factory, or from a transaction that is valid on any chain. Anybody might have got there first.
	Indirect []common.Address
	// Round is that of the transactions' Payer. A report has a part for each of a team's rounds that is not over, oldest first.
	// New transactions get a new round after each report, so earlier ones end and can be checked, though the team goes on.
	Round uint64
}

// An IPUsage is what the clients at one IP address took, without a key, of a quota that they share with others.
type IPUsage struct {
	IP           string // as package identity names it
	Gas          int64
	StateBytes   int64 // added, less cleared
	ClearedBytes int64
}

// BurstSeconds of its gas may be taken by a team at once. It is well above the
// time between two reports, which reach the accounts in lumps.
const BurstSeconds = 2

// RecentSeconds is the length of the periods in which a team's recent use is counted.
const RecentSeconds = 5

// A TeamsExport is the teams' part of a sequencer's snapshot. Only a sequencer can read it.
type TeamsExport struct {
	Format  uint8 // of such snapshots
	ClockMs int64 // the log's clock, to which the times in State refer
	State   []byte
	// State knows how each entry up to Position has ended, but for those in Unsettled, which is sorted.
	Position  Position
	Unsettled []Position
}

// A GasDebt is the content of a team's leaky bucket: gas fills it, and it drains at the quota's rate.
// The sequencers keep it, and each gateway runs a copy forward between two reports.
type GasDebt struct {
	// ByIP is what clients without a key owe, by their IP address. Every value is positive.
	ByIP map[string]int64
	// Rest is what the team's own keys owe, and IP addresses that owe too little to be listed.
	Rest int64
}

// Clone returns a debt that shares no memory with d.
func (d *GasDebt) Clone() GasDebt { return GasDebt{ByIP: maps.Clone(d.ByIP), Rest: d.Rest} }

// Total returns all that is owed.
func (d *GasDebt) Total() int64 {
	total := d.Rest
	for _, owed := range d.ByIP {
		total += owed
	}
	return total
}

// Add charges gas to an IP address, or to Rest if ip is empty. A negative amount corrects an earlier charge.
func (d *GasDebt) Add(ip string, gas int64) {
	if ip != "" {
		gas += d.ByIP[ip]
		if gas > 0 {
			if d.ByIP == nil {
				d.ByIP = map[string]int64{}
			}
			d.ByIP[ip] = gas
			return
		}
		delete(d.ByIP, ip)
	}
	d.Rest = max(d.Rest+gas, 0)
}

// Drain pays off what the quota allows in some time. Rest comes first, and the listed
// IP addresses get equal parts of what is left. The result does not depend on the map's order.
func (d *GasDebt) Drain(q Quota, elapsedMs int64) {
	allowed := float64(q.GasPerSecond) * float64(max(elapsedMs, 0)) / 1000
	if q.GasPerSecond == Unlimited || allowed >= float64(d.Total()) {
		*d = GasDebt{}
		return
	}
	left := int64(allowed)
	paid := min(left, d.Rest)
	d.Rest -= paid
	left -= paid
	// What one address does not need of its part goes to the others in the next round.
	for len(d.ByIP) > 0 && left >= int64(len(d.ByIP)) {
		part := left / int64(len(d.ByIP))
		for ip, owed := range d.ByIP {
			left -= min(part, owed)
			if owed > part {
				d.ByIP[ip] = owed - part
			} else {
				delete(d.ByIP, ip)
			}
		}
	}
}

// Unlist moves the debts that are less than some gas to Rest.
func (d *GasDebt) Unlist(below int64) {
	for ip, owed := range d.ByIP {
		if owed < below {
			d.Rest += owed
			delete(d.ByIP, ip)
		}
	}
}

// OwedAt converts a debt that was run up under one quota of gas a second into one under another. Gas that was allowed
// takes no longer to pay off because the quota has been lowered since. No debt grows, and none is owed for an unlimited quota.
func OwedAt(perSecond, gas, earlierPerSecond int64) int64 {
	switch {
	case perSecond == Unlimited, earlierPerSecond == 0:
		return gas
	case earlierPerSecond == Unlimited:
		return 0
	case perSecond >= earlierPerSecond:
		return gas
	}
	return int64(float64(gas) * (float64(perSecond) / float64(earlierPerSecond)))
}

// Convert applies OwedAt to each debt.
func (d *GasDebt) Convert(perSecond, earlierPerSecond int64) {
	d.Rest = OwedAt(perSecond, d.Rest, earlierPerSecond)
	for ip, owed := range d.ByIP {
		if d.ByIP[ip] = OwedAt(perSecond, owed, earlierPerSecond); d.ByIP[ip] == 0 {
			delete(d.ByIP, ip)
		}
	}
}

// SavedTeams is a backup's file of the teams, in package gob's encoding.
type SavedTeams struct {
	Time           time.Time
	Log            uint64
	End            struct{ Term, Index uint64 }
	Export, Passed *TeamsExport
}
