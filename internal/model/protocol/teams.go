package protocol

import (
	"crypto/sha256"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple TeamChanged Usage TeamUsage Account

// Only the leader answers these.
var (
	// ChangeTeam answers once the change is in the log. A refusal is rpc.Invalid. Sending it again is safe.
	ChangeTeam = rpc.Define[TeamChange, TeamChanged](25, "ChangeTeam", operator)
	// ReportUsage answers once the report is in the log. Sending it again is safe.
	ReportUsage = rpc.Define[UsageReport, None](26, "ReportUsage", gateway)
	// Teams reads from a state that holds all that was saved before the call.
	Teams = rpc.Define[TeamsRequest, TeamsReply](27, "Teams", gateway, operator)
)

// A Team is a client that the operator knows by name.
type Team struct {
	Name           string
	Quota          cluster.Quota
	CallsPerSecond int64         // at each gateway, or cluster.Unlimited
	Keys           []common.Hash // the SHA-256 of each API key
}

// KeyDigest is all that the network keeps of an API key.
func KeyDigest(key string) common.Hash { return sha256.Sum256([]byte(key)) }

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

// A UsageReport holds what a gateway has charged since its report before.
// An amount is negative where it corrects an estimate, or where state was cleared.
type UsageReport struct {
	Gateway string
	Life    uint64 // drawn anew at each start
	Number  uint64 // counts the reports of one life, from 1
	Teams   []TeamUsage
}

// A TeamUsage is one team's part of a report.
type TeamUsage struct {
	Team  string
	Usage Usage
}

// RecentSeconds is the length of the periods of Account.Recent.
const RecentSeconds = 5

// An Account sums up the reports about a team.
type Account struct {
	Team   string
	Total  Usage
	Recent Usage // in the last whole period
	// GasDebt is the level of a leaky bucket: gas fills it, and it drains at the quota's rate.
	GasDebt int64
}

// Drain returns what is left of a GasDebt after some time.
func Drain(debt int64, q cluster.Quota, elapsedMs int64) int64 {
	if q.GasPerSecond == cluster.Unlimited {
		return 0
	}
	return int64(max(0, float64(debt)-float64(q.GasPerSecond)*float64(elapsedMs)/1000))
}

// A TeamsRequest asks what has changed after a version; 0 gives everything.
type TeamsRequest struct {
	After uint64
	// Top, unless 0, asks instead for only so many of the busiest teams, and as many of the largest.
	Top int
}

// A TeamsReply lists teams whose settings have changed, and the accounts of those and of all that were charged.
type TeamsReply struct {
	Version  uint64
	Count    int // of all teams, the anonymous one included
	Teams    []Team
	Accounts []Account
}
