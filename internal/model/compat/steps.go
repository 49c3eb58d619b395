package compat

// A Step is one change of the log's rules. Its value is the version that made it.
// Old records and entries must keep their exact results, so the code branches where the rule stands, on rules.Has.
//
// What only version 1 lacks has no step, if the code deals with that version as a whole: see model/version1.
type Step Version

// Has reports whether the step has been made under these rules.
func (rules Version) Has(step Step) bool { return rules >= Version(step) }

// The steps of version 2.
const (
	// CountedLogs: an attempt claims a number of logs, gets so many indices in its block, and is void if it emits more.
	CountedLogs Step = 2
	// OnlyRevertOutput: a failed run has an output only if it has reverted.
	OnlyRevertOutput Step = 2
	// VoidsWithoutNonce: the system transaction that stands for a void entry has the nonce 0.
	VoidsWithoutNonce Step = 2
)

// The steps of version 3.
const (
	// SizedLogClaims: an attempt also claims its logs' bytes, and is void if it emits more.
	SizedLogClaims Step = 3
	// BoundedBlocks: an attempt for whose logs or bytes the open block has no room gets no position.
	BoundedBlocks Step = 3
	// FreshSeeds: each record's seed replaces the log's.
	FreshSeeds Step = 3
	// LoggedAnonymousQuota: a record names the anonymous quota, which before came from each sequencer's cluster file.
	LoggedAnonymousQuota Step = 3
	// KeyedTeamChanges: a team's change is refused if the key that it showed has been revoked.
	KeyedTeamChanges Step = 3
	// UnclaimedCredits: credits that no team can take yet are kept.
	UnclaimedCredits Step = 3
	// IdleFilterRoom: idle filters have a room of their own.
	IdleFilterRoom Step = 3
	// Pledges: a sequencer may pledge its memory to notaries. See package consensus.
	Pledges Step = 3
	// ReportedStops: a node that says that its process keeps stopping loses the lane. LaneByWait replaces this.
	ReportedStops Step = 3
)

// The steps of version 4.
const (
	// PackedLog: records are packed and compressed, a batch's hash covers its packed bytes, and a settlement has a digest and its entry's groups.
	PackedLog Step = 4
	// DigestWithoutGroups: an outcome's digest covers only what a run computes, so that a finisher can give it too.
	DigestWithoutGroups Step = 4
	// LaneByWait: the lane goes to a node whose work waits little, and no longer by the gaps between its requests.
	// One that gateways have passed is shunned, and the calls may be divided among several.
	LaneByWait Step = 4
	// IndexedAddresses: a block's segment has the postings for each address's list of transactions.
	IndexedAddresses Step = 4
	// LoggedKeys: an entry says whether its client showed an API key.
	LoggedKeys Step = 4
	// Deadlines: past its deadline a transaction is not saved, and one that is saved already gets an entry that is Expired.
	Deadlines Step = 4
)

// The steps of version 5.
const (
	// IndexedRecipients: a block's segment also has the postings for the recipients of payments that lacked funds.
	IndexedRecipients Step = 5
)
