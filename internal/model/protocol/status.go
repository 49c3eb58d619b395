package protocol

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// These calls only describe the network to people. No transaction depends on their answers.
var (
	// Health is answered by every node, at once, ready or not.
	Health = rpc.Define[None, HealthReply](110, "Health", sequencer, relay, gateway, history, operator).WithoutLease()
	// Activity has a relay sum up the last second of its log.
	Activity = rpc.Define[ActivityRequest, ActivityReply](111, "Activity", gateway, operator)
	// Timeline asks a gateway where the time went for a transaction that it handled lately, or what one that it has waits for.
	Timeline = rpc.Define[FindRequest, TimelineReply](112, "Timeline", gateway, operator)
	// Contention has a relay sum up one account's part in the last second of its log.
	Contention = rpc.Define[ContentionRequest, ContentionReply](127, "Contention", gateway)
)

// TimelineCost is charged to a client for each gateway that is asked for a Timeline. That looks it up in the loop that
// all its transactions pass through, so the price is far above what it takes.
const TimelineCost = 4 * time.Millisecond

// Behind is why a node is not ready that works, but is too far behind the leader.
const Behind = "catching up with the log: it lacks some of what was saved 5 s ago"

// NoLeaderHeard is why a node is not ready that works, but can't tell how far behind it is.
const NoLeaderHeard = "catching up with the log: no leading sequencer has said where that ends"

// A HealthReply is a node's own account of itself. Each role fills in what it has.
type HealthReply struct {
	NotReady    string  // why, or empty
	Forked      bool    // it has stopped, because its log differs from another node's
	Progress    float64 // of a rebuild, from 0 to 1
	UptimeMs    int64
	WaitedMs    int64 // see detector.Report
	MemoryBytes uint64
	// DiskBytes is the size of the file system that holds the node's folder, and FreeBytes what is left of it.
	DiskBytes, FreeBytes uint64
	DiskWarning          bool // it is fuller than the cluster file allows

	Questions []Question `msg:",omitempty"` // that wait for the operator
	Standoff  string     `msg:",omitempty"` // which nodes differ, if it waits for a third machine to decide

	// Addrs are those on which it listens, which its own cluster file names.
	Addrs []string `msg:",omitempty"`

	Release     string
	Rules, Wire compat.Span // the versions that its binary knows

	Position    entry.Position // the end of the log; for a host, of its executed prefix
	Block       uint64         // sequencers and relays: the open block
	Leads       bool
	Log         *LogHealth   // sequencers only
	Quarantined []Quarantine // likewise
	Healing     []string     // the leader only: what its healer is doing or waiting for, and why
	Full        string       // why a relay, if its sequencer leads, has new transactions refused
	UnsealedMs  int64        // how far history trails a relay's log, if that is much more than a segment
	OldestBlock uint64       // the first that a relay's archive has not pruned; 0 while it has none

	FullGroups []entry.Group `msg:",omitempty"` // sequencers only: see TellFull

	// Hosts only.
	LacksRoom  bool           `msg:",omitempty"` // its disk is within its reserve
	StoreBytes uint64         `msg:",omitempty"` // what a copy of its store would take
	StateBytes *uint64        // about what the present keys take on disk; nil until that has been measured
	Largest    []ContractSize // as measured lately, largest first

	Backup *BackupNote `msg:",omitempty"` // history nodes, once they have been told of one

	Lane *LaneHealth // lanes, and gateways for their standby

	Forerunner *ForerunnerHealth `msg:",omitempty"` // forerunners, and nodes that carry one

	// Gateways only.
	Life         uint64   `msg:",omitempty"` // drawn anew at each start
	ReachesHosts bool     // one answered when it last asked
	TeamsVersion uint64   // see TeamChanged
	Waits        []Bucket // of all its receipts so far, shortest first
	InFlight     int
	// States counts the transactions in flight by what they wait for: "core", "witnesses", "write",
	// "block", "nonce", "group", "hosts", "credit", "lane", "log", "outcome", "check" or "retry".
	States  map[string]int
	Backlog int          // transactions that have waited for over a second
	Waiting []GroupCount // transactions that a group holds up
	// HeldUp is like States, for those that have had no outcome for HeldUpAfter, apart from any wait for an earlier nonce.
	HeldUp map[string]int
}

// HeldUpAfter is when a transaction counts as held up.
const HeldUpAfter = 5 * time.Second

// A LaneHealth is a lane's account of its work.
type LaneHealth struct {
	Named        bool   // the sequencers have named it, so it has all calls that the Division gives to no other
	Term         uint64 // under which it was named
	Families     int    // that the Division gives it, unless it is named. With none, it stands by
	BusyPermille int    // how much of the recent time its loop has worked
	Queued       int    // transactions that wait for their run
	SetAside     int    // transactions that can't run yet, such as those with an early nonce
	Unfinished   int    // transactions that have run, and have no final outcome yet
	QueuedMs     int64  // the wait in its queue
}

// A ForerunnerHealth is a forerunner's account of its work since its process began.
type ForerunnerHealth struct {
	Read        entry.Position // the last that it has read
	Ran         uint64         // entries
	Skipped     uint64         // entries that it could not run
	Late        uint64         // entries that were settled before their turn
	Differences uint64         // settlements that have differed from its own runs
}

// Misplaced says how the node's addresses differ from those under which it is listed, or nothing. The second release does not tell.
func (h *HealthReply) Misplaced(listed cluster.Node) string {
	if h.Addrs == nil || slices.Equal(h.Addrs, listed.Addrs()) {
		return ""
	}
	return fmt.Sprintf("it listens on %v, but is listed at %v: restart it, or else the sequencers, with the present cluster file", h.Addrs, listed.Addrs())
}

// DiskPercent says how full the disk is, or 0 if that is unknown.
func (h *HealthReply) DiskPercent() int {
	if h.DiskBytes == 0 {
		return 0
	}
	return int(100 - 100*h.FreeBytes/h.DiskBytes)
}

// A ContractSize is about what an address's keys take on a host's disk.
type ContractSize struct {
	Address common.Address
	Bytes   uint64
}

// A Bucket counts the waits that took up to a bound, and longer than the bucket before.
type Bucket struct {
	UpToMs float64
	Count  uint64
}

// A GroupCount is a number that belongs to a group.
type GroupCount struct {
	Group entry.Group
	Count int
}

// An ActivityRequest says how far each of some hosts has come.
type ActivityRequest struct {
	Hosts []HostProgress
}

// A HostProgress is the end of a host's executed prefix.
type HostProgress struct {
	Group    entry.Group
	Position entry.Position
}

// An ActivityReply describes the last whole blocks. Rates are for a second.
type ActivityReply struct {
	// NextBlocks has, for each host, the block of its group's first entry after
	// its position, or 0 if there is none. The relay looks only in its memory.
	NextBlocks []uint64
	Rate       float64
	VoidRate   float64
	GroupRates []float64 // by group's number
	Contracts  []Heat    // those that the most entries claim
	Keys       []Heat    // those that the most entries claim to write
	Latest     []Sighting
}

// A Heat is how often a key, or any key of an address, is claimed.
type Heat struct {
	Key   entry.Key
	Group entry.Group
	Rate  float64
}

// A Sighting is an entry in brief.
type Sighting struct {
	Position entry.Position
	Hash     common.Hash
	Groups   []entry.Group
}

// A ContentionRequest names an account.
type ContentionRequest struct {
	Address common.Address
}

// A ContentionReply counts the entries that claim any of the account's keys. Rates are for a second.
type ContentionReply struct {
	Rate, VoidRate float64
	Keys           []KeyUse // those that are written, the most contended first
	IsSample       bool     // the rates are estimates
	WorkMicros     uint32
}

// A KeyUse counts the entries that claim a key.
type KeyUse struct {
	Key           entry.Key
	Reads, Writes float64 // Reads counts those that may not write it
	Waits         float64 // of both kinds, those that take its value from an earlier entry
}

// A TimelineReply is empty if the gateway neither has the transaction nor remembers it.
type TimelineReply struct {
	Steps []Step // once it has ended
	Wait  *Wait  // until then
}

// A Wait is what an unfinished transaction waits for at a gateway.
type Wait struct {
	For       string // "nonce", "group", "lane", "quota", "log", "outcome" or "gateway"
	Reason    string
	Group     *entry.Group // if that is known
	Nonce     *uint64      // the sender's first that is not saved, if that is what it waits for
	IsSaved   bool
	Deadline  entry.Deadline
	AgeMicros int64
}

// A Step is a stretch of a transaction's wait.
type Step struct {
	Name   string
	Micros int64
}

// A LogHealth is what a sequencer knows of whether transactions get through.
type LogHealth struct {
	Rules     compat.Version
	RulesFrom entry.Position
	// StillMs is the time since it applied a record. A leader proposes one for every block, even when idle.
	StillMs int64
	Causes  []string // of that, if it is long and the sequencer leads
	Crowded bool     // it takes only new transactions that can't be void
	// Unlisted are sequencers that count in the quorum, but are not on the list of nodes.
	Unlisted []string `msg:",omitempty"`

	// The rest is as of one of its last records.
	ClockErrorMs int64 // how far its wall clock is ahead of the log's time
	Backlog      Backlog
	SilentMs     map[string]int64 // for each gateway, the log's time since its last request
}

// A Backlog sums up the saved transactions whose outcome the log has yet to hear of.
type Backlog struct {
	Count    int
	Oldest   Unfinished
	MostVoid Unfinished
}

// An Unfinished is one such transaction, or zero.
type Unfinished struct {
	Hash  common.Hash
	To    common.Address // zero for a creation
	AgeMs int64          // since its first attempt
	Voids int
	// Its latest attempt.
	Position entry.Position
	Groups   []entry.Group
	Void     bool
}

// Confirm gives a node the operator's "yes" to one of the questions in its HealthReply. It needs no leader.
// It fails with rpc.Invalid if the answer can't be right. Sending it again is safe.
var Confirm = rpc.Define[Answer, AnswerReply](119, "Confirm", operator)

// A Topic is a kind of question, in one word. Programs may go by it, so it never changes.
type Topic string

const (
	TopicTime      Topic = "time"           // are the sequencers' clocks right?
	TopicLogEnd    Topic = "log-end"        // do the sequencers' disks have all that was saved?
	TopicLone      Topic = "lone-sequencer" // has the only sequencer the disk that it last ran on?
	TopicAnonymous Topic = "anonymous"      // is the cluster file's anonymous quota the one that the log began with?

	TopicStoreOwner Topic = "store-owner" // is a store without marks this node's own?
	TopicStoreSide  Topic = "store-side"  // is a host's store of the running log, though no hash links them?
	TopicUnaudited  Topic = "unaudited"   // are the first release's receipts right, where history can't run their entries again?
)

// A Question is what a node can't tell, and will not guess. The only answer is "yes": otherwise the operator mends the cause.
// Its texts are for an operator, begin in lower case, and have no full stop.
type Question struct {
	ID      string // drawn when it is asked, so that an answer fits no other question
	Topic   Topic
	Unknown string // completes "NODE can't tell", such as "whether its disk is the one that it last ran on"
	Risk    string // what a wrong "yes" costs
	Instead string // what else settles it
}

func (q Question) String() string {
	return fmt.Sprintf(`can't tell %s. To say yes, run "weft confirm %s". If that is wrong, %s. Or else %s`, q.Unknown, q.ID, q.Risk, q.Instead)
}

// An Answer is "yes" to one question.
type Answer struct {
	ID     string
	WallMs int64 // the time on the operator's clock, in Unix milliseconds
}

// An AnswerReply says whether an answer has counted. It has not if the node no longer asks that question.
type AnswerReply struct {
	Taken bool
}
