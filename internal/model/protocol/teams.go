package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple TeamChanged Payer Usage TeamRefusals Account Voucher VoucherTerms

// Only the leader answers these.
var (
	// ChangeTeam answers once the change is in the log. A refusal is rpc.Invalid. Sending it again is safe.
	ChangeTeam = rpc.Define[TeamChange, TeamChanged](25, "ChangeTeam", operator)
	// ReportRefusals answers once the report is in the log. Sending it again is safe.
	ReportRefusals = rpc.Define[RefusalReport, None](26, "ReportRefusals", gateway)
	// Teams reads from a state that holds all that was saved before the call.
	Teams = rpc.Define[TeamsRequest, TeamsReply](27, "Teams", gateway, operator)
	// ExportTeams is Teams for a backup: it gives all that the sequencers know of them.
	ExportTeams = rpc.Define[None, TeamsExport](29, "ExportTeams", operator)
	// ChangeSponsorship is ChangeTeam for what a team may ask for itself.
	ChangeSponsorship = rpc.Define[Sponsorship, TeamChanged](28, "ChangeSponsorship", gateway)
)

// A Team is a client that the operator knows by name.
type Team struct {
	Name           string
	Quota          cluster.Quota
	CallsPerSecond int64         // at each gateway, or cluster.Unlimited
	Keys           []common.Hash // the SHA-256 of each API key
	// Sponsored are the contracts whose transactions it pays for, if their clients show no key.
	Sponsored []common.Address
	// Tentative are those of Sponsored that it took on itself, having created them only indirectly: see Payer.IsDirect.
	// They may be somebody else's, so what its quota refuses of their transactions falls to the anonymous team.
	Tentative []common.Address
}

// KeyDigest is all that the network keeps of an API key.
func KeyDigest(key string) common.Hash { return sha256.Sum256([]byte(key)) }

// An APIKeyID tells one team's keys apart. 0 is no key.
type APIKeyID uint64

// APIKeyIDOf returns that of the key with a digest.
func APIKeyIDOf(digest common.Hash) APIKeyID { return APIKeyID(binary.BigEndian.Uint64(digest[:]) | 1) }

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
	// ByKey is the key that the team has shown. From rules 3 on, the change is refused if that has been revoked.
	ByKey APIKeyID `msg:",omitempty"`
	// Voucher, if it is set, is the whole change. No record before compat.PackedLog has one.
	Voucher *VoucherTerms `msg:",omitempty"`
}

// VoucherTerms have a team pay for so much gas of one sender's transactions without a key. No gas ends that.
type VoucherTerms struct {
	Sender common.Address
	Gas    int64
	Until  int64 // in Unix seconds
}

// HoldsAt reports whether the terms are in force at a time in Unix seconds.
func (t VoucherTerms) HoldsAt(now int64) bool { return t.Gas > 0 && now < t.Until }

// A Voucher is one team's for one sender.
type Voucher struct {
	Team    uint16 // as in entry.Entry.Payer
	Terms   VoucherTerms
	Used    int64  // the gas of the sender's settled transactions without a key that the team has paid for
	Version uint64 // of the teams, when it last changed
}

// A Sponsorship is a team's request to begin or to stop sponsoring a contract, or else a sender.
type Sponsorship struct {
	Team     string
	Contract common.Address
	Stop     bool
	Key      APIKeyID      `msg:",omitempty"`
	Voucher  *VoucherTerms `msg:",omitempty"`
}

// Change returns the request in the form that the log has.
func (s *Sponsorship) Change() *TeamChange {
	change := &TeamChange{Name: s.Team, ByTeam: true, ByKey: s.Key, Voucher: s.Voucher}
	switch {
	case s.Voucher != nil:
	case s.Stop:
		change.Unsponsor = []common.Address{s.Contract}
	default:
		change.Sponsor = []common.Address{s.Contract}
	}
	return change
}

// A TeamChanged answers a TeamChange.
type TeamChanged struct {
	Refusal string
	Version uint64 // a gateway that has reached it knows of the change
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

// A RefusalReport counts the submissions that a gateway's quotas have turned away since its report before.
type RefusalReport struct {
	Gateway string
	Life    uint64 // drawn anew at each start
	Number  uint64 // counts the reports of one life, from 1
	Teams   []TeamRefusals
}

// A TeamRefusals is one team's part of a RefusalReport.
type TeamRefusals struct {
	Team    string
	Refused int64
}

// A Payer says whom the sequencers charge when a transaction is settled. The zero value is nobody.
type Payer struct {
	Team string
	IP   string // whose share of the team's quota is charged, if any, as package identity names it
	// GasPerSecond is the quota under which the transaction was admitted. See OwedAt.
	GasPerSecond int64
	// HasKey means that the client showed one of the team's keys. The team may then sponsor the contracts that the transaction creates.
	HasKey bool
	// IsDirect means that the transaction is a creation, and is valid only on this chain. So nobody else could have created its contract.
	// For any other contract, as from a factory, anybody might have got there first.
	IsDirect bool
	// IsTentative means that the team's sponsorship is tentative, and so must stop nothing that the anonymous team may do.
	IsTentative bool
	Key         APIKeyID // of the key that the client showed, if any. The log saves no transaction under a key that the team no longer has
}

// BurstSeconds of its gas may be taken by a team at once. It is well above the
// time between a gateway's readings of the accounts.
const BurstSeconds = 2

// RecentSeconds is the length of the periods of Account.Recent.
const RecentSeconds = 5

// An Account sums up a team's settled transactions, less the credits that hosts have reported.
type Account struct {
	Team    string
	Total   Usage
	Recent  Usage // in the last whole period
	GasDebt GasDebt
	// StateByIP has the state that IP addresses have added, for those that are anywhere near their share.
	StateByIP map[string]int64
}

// A TeamsRequest asks what has changed after a version; 0 gives everything.
type TeamsRequest struct {
	After uint64
	// Top, unless 0, asks instead for only so many of the busiest teams, and as many of the largest.
	Top      int
	Vouchers bool `msg:",omitempty"` // list those too
}

// A TeamsReply lists teams whose settings have changed, and the accounts of those and of all that were charged.
type TeamsReply struct {
	Version  uint64
	Count    int // of all teams, the anonymous one included
	Teams    []Team
	Numbers  []uint16 `msg:",omitempty"` // of Teams, as in entry.Entry.Payer. The Top has none, and neither has the second release
	Accounts []Account
	// Vouchers are those that have changed or, with AllVouchers, all there are.
	Vouchers    []Voucher `msg:",omitempty"`
	AllVouchers bool      `msg:",omitempty"`
	// The accounts have the charge for each entry up to Position, but for those in Unsettled. A request for the Top gets neither.
	Position  entry.Position
	Unsettled []entry.Position
	// FullGroups are to be given no more state. Unlike the rest, that is not in the log: see TellFull.
	FullGroups []entry.Group `msg:",omitempty"`
}

// A TeamsExport is the teams' part of a sequencer's snapshot. Only a sequencer can read it.
type TeamsExport struct {
	Format  compat.Version // of such snapshots
	ClockMs int64          // the log's clock, to which the times in State refer
	State   []byte
	// State knows how each entry up to Position has ended, but for those in Unsettled, which is sorted.
	Position  entry.Position
	Unsettled []entry.Position
}

//msgp:tuple GasDebt

// A GasDebt is the content of a team's leaky bucket: gas fills it, and it drains at the quota's rate.
// The sequencers keep it, and each gateway runs a copy forward between two readings.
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
func (d *GasDebt) Drain(q cluster.Quota, elapsedMs int64) {
	allowed := float64(q.GasPerSecond) * float64(max(elapsedMs, 0)) / 1000
	if q.GasPerSecond == cluster.Unlimited || allowed >= float64(d.Total()) {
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
	case perSecond == cluster.Unlimited, earlierPerSecond == 0:
		return gas
	case earlierPerSecond == cluster.Unlimited:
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

//msgp:tuple CreditReport TeamBytes CreditedRequest CreditedReply

// Any sequencer answers these, so that the leader needs no connection to a host of each group.
var (
	// Credited says how far the accounts have a group's credits. The answer may be too low.
	Credited = rpc.Define[CreditedRequest, CreditedReply](8, "Credited", host)
	// ReportCredits answers once the report is in the log. It may be lost, repeated or overtaken, and any replica may send it.
	ReportCredits = rpc.Define[CreditReport, None](9, "ReportCredits", host)
	// ForwardCredits is how a follower passes a report on. Only the leader answers it.
	ForwardCredits = rpc.Define[CreditReport, None](177, "ForwardCredits", sequencer)
)

// StandbyCreditsEvery is how often a group's other replicas look whether its first has reported. They report only
// what they already had when they last looked, so a credit takes up to twice that while the first replica is down.
const StandbyCreditsEvery = 2 * time.Second

// A CreditedRequest names a group.
type CreditedRequest struct {
	Group entry.Group
}

// A CreditedReply has the Through of the group's last report that counted.
type CreditedReply struct {
	Through entry.Position
}

// A CreditReport has totals of all the state that has ever been cleared in a group, while the group hosted it.
// It has every total whose last change is after After, and not after Through.
type CreditReport struct {
	Group          entry.Group
	After, Through entry.Position
	Teams          []TeamBytes           // by the team that had paid
	Contracts      []entry.ContractBytes // of the keys whose owner is entry.NoPayer
}

// A TeamBytes is an amount of state, with a team's number as in entry.Entry.Payer.
type TeamBytes struct {
	Team  uint16
	Bytes int64
}
