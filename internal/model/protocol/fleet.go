package protocol

import (
	"cmp"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// Sequencers answer these. No transaction depends on them.
var (
	// Attend is a machine's heartbeat, which it sends to every sequencer. A machine that is not in the fleet gets no orders.
	Attend = rpc.Define[Attendance, Assignment](200, "Attend", cluster.Agent).ForAnyCertificate()
	// Silences returns what one sequencer makes of the heartbeats.
	Silences = rpc.Define[None, Silence](201, "Silences", sequencer)
	// ChangeFleet is answered by the leader, once the change is in the log. A refusal is rpc.Invalid. It is safe to repeat.
	ChangeFleet = rpc.Define[FleetRequest, FleetReply](202, "ChangeFleet", operator)
	// Join is answered by the leader, if the caller's certificate is that of an invitation.
	Join = rpc.Define[JoinRequest, JoinReply](203, "Join", cluster.Guest).ForAnyCertificate()
	// TellFull says that the caller's group is to be given no more state for a few seconds, because its disks are nearly full.
	TellFull = rpc.Define[None, None](204, "TellFull", host)
)

const (
	// AttendEvery is the time between a machine's heartbeats.
	AttendEvery = 500 * time.Millisecond
	// TellFullEvery is the time between a host's looks at its disk.
	TellFullEvery = time.Second
)

// A Disk is a file system's size, and what is left of it. Both are 0 if they are unknown.
type Disk struct{ Bytes, Free uint64 }

// Reserve returns the room that a host keeps beside a store of some size: for saved transactions, compactions, and the moves that make room.
// A small store needs no tenth of a large disk.
func (d Disk) Reserve(storeBytes uint64) uint64 { return min(d.Bytes/10, 1<<30+storeBytes/2) }

// MostFloorBytes is the Floor of a large disk.
const MostFloorBytes = 256 << 20

// Floor is the room that no table and no copy may take. It is left for catalogs and other small files.
func (d Disk) Floor() uint64 { return min(d.Bytes/32, MostFloorBytes) }

// A Fleet is the machines that run whatever the log assigns to them, and what the healer is doing with them.
// Only sequencers keep it. Its lists are shared with snapshots, so Clone it before a change.
type Fleet struct {
	Version  uint64 // counts the changes
	Machines []MachineState
	Numbered int // no machine has had a higher number

	Paused      bool
	DeadAfterMs int64    // see DeadAfter
	Repairs     []Repair // at most one for each set of nodes that stand in for one another
	Transfers   []Transfer
	Busy        []BusyGroup `msg:",omitempty"` // as the last balance by load found them. It is never changed in place

	Restart uint64 // counts the rolling restarts that have ended

	Regrouping *Regrouping // the operator's command that has not ended, if any. It is never changed in place
}

// A BusyGroup is one whose hosts need more of a machine than others do.
type BusyGroup struct {
	Group entry.Group
	Rate  uint32 // entries a second
}

// A Regrouping is the plan of a command that changes groups: it adds some, makes the moves in order, and removes some.
type Regrouping struct {
	Command string // its words after "weft"
	Adds    []entry.Group
	Moves   []PlannedMove
	Removes []entry.Group // no move to these may begin
	// Where the log was when the leader found those empty. The block is 0 until then.
	EmptyAt      entry.Position
	EmptyInBlock uint64
}

// A PlannedMove is to give a group what another group has of a range.
type PlannedMove struct {
	Range    entry.Range
	From, To entry.Group
	About    string // its size, for the operator
}

// A MachineState is a machine in the log.
type MachineState struct {
	cluster.Machine
	Draining   bool        // it is given no node, and those that it has are replaced
	Invitation *Invitation // until its token has been used
	Restart    uint64      // the last rolling restart that has reached it
	Grants     []Grant
	Leftovers  []Leftover `msg:",omitempty"` // it is never changed in place
}

// A Leftover is the folder of a node that the healer has removed, until its machine has deleted it.
type Leftover struct {
	Node  string
	Role  cluster.Role
	Group entry.Group
}

// An Invitation lets one machine fetch its key.
type Invitation struct {
	Guest  string // the name on the token's certificate
	Sealed []byte // the machine's key and certificate, which only the token opens
	Claim  string // of the first to show the token. Nobody else is answered
}

// A Grant has the files of a node that the operator adds, so that nobody need copy them to its machine.
type Grant struct {
	Node     string
	Replaces string // the node that is removed once this one is ready, if any
	Sealed   []byte // for the machine's key
}

// IsForHeir reports whether the node replaces a node of another name.
func (g Grant) IsForHeir() bool { return g.Replaces != "" && g.Replaces != g.Node }

// A Repair is a node that is being replaced. Both nodes are on the roster.
type Repair struct {
	Old, New string
	Why      string
	Ordered  bool // by the operator. Otherwise Old's machine was dead, or Old kept failing
	Stopping bool // Old is a gateway that is to finish its clients' calls and stop, since New is ready
}

// A Transfer is the operator's order to replace a node by one on another machine.
type Transfer struct {
	Node string
	To   string // an address
}

// FleetOf returns the fleet of a log that has yet to change the cluster file's.
func FleetOf(file *cluster.File) *Fleet {
	f := new(Fleet)
	for _, m := range file.Machines {
		f.Machines, f.Numbered = append(f.Machines, MachineState{Machine: m}), max(f.Numbered, m.Number())
	}
	return f
}

// Clone returns a fleet whose own three lists may be changed.
func (f *Fleet) Clone() *Fleet {
	clone := *f
	clone.Machines, clone.Repairs, clone.Transfers = slices.Clone(f.Machines), slices.Clone(f.Repairs), slices.Clone(f.Transfers)
	return &clone
}

// DeadAfter is how long a machine must be silent before its nodes are replaced.
func (f *Fleet) DeadAfter() time.Duration {
	return cmp.Or(time.Duration(f.DeadAfterMs)*time.Millisecond, 10*time.Minute)
}

// At returns the machine with an address, or nil.
func (f *Fleet) At(address string) *MachineState {
	return f.Find(func(m MachineState) bool { return m.Is(address) })
}

// Find returns the first machine that is sought, or nil.
func (f *Fleet) Find(sought func(MachineState) bool) *MachineState {
	if i := slices.IndexFunc(f.Machines, sought); i >= 0 {
		return &f.Machines[i]
	}
	return nil
}

// Listed returns the machines as a cluster file has them.
func (f *Fleet) Listed() (machines []cluster.Machine) {
	for _, m := range f.Machines {
		machines = append(machines, m.Machine)
	}
	return machines
}

// Grants returns those of all machines. A node of theirs may not be listed yet.
func (f *Fleet) Grants() (grants []Grant) {
	for _, m := range f.Machines {
		grants = append(grants, m.Grants...)
	}
	return grants
}

// Usable returns the machines that may be given nodes, but for the named ones.
func (f *Fleet) Usable(except []string) (machines []cluster.Machine) {
	for _, m := range f.Machines {
		if !m.Draining && !slices.Contains(except, m.Name) {
			machines = append(machines, m.Machine)
		}
	}
	return machines
}

// An Attendance says that a machine is alive.
type Attendance struct {
	Restart uint64   // its nodes have started since it was given this MachineState.Restart
	Disk    Disk     // that of its nodes' folders
	Deleted []string // of the last Assignment.Delete
	Unready []string // its nodes that should be ready, and were not some seconds ago
}

// An Assignment is what one sequencer has applied of a machine's orders.
type Assignment struct {
	Roster  uint64 // the version of the list of nodes
	Fleet   uint64 // the version of the rest
	Current bool   // the sequencer leads, and has applied every change. Any other may still be replaying old orders
	Removed bool   // the machine is not in the fleet
	Restart uint64
	Grants  []Grant
	Stop    []string // nodes that are not to run, although they are listed
	Delete  []string // removed nodes whose folders may be deleted now, but not later
}

// A Silence lists, by name, the machines that are not heard.
type Silence struct {
	Silent []string
	Dead   []string // of the silent, those that have been for Fleet.DeadAfter, with no Hold in that time
	Hold   string   // why the silence may not be the machines' own fault
}

// A FleetVerb is what a FleetRequest asks for.
type FleetVerb string

const (
	ReadFleet     FleetVerb = ""
	InviteMachine FleetVerb = "invite"      // takes all of Machine, and Invitation
	DrainMachine  FleetVerb = "drain"       // this and the next four take Machine.Address
	KeepMachine   FleetVerb = "keep"        // ends a drain
	ForgetMachine FleetVerb = "remove"      // is refused while the machine has nodes
	GrantToNode   FleetVerb = "certify"     // takes Grant too
	RestartNodes  FleetVerb = "restart"     // takes Restart too
	EndRestart    FleetVerb = "end restart" // takes only Restart
	PauseHealing  FleetVerb = "pause"       // until ResumeHealing
	ResumeHealing FleetVerb = "resume"      // takes nothing
	SetDeadAfter  FleetVerb = "set delay"   // takes DeadAfterMs
	TransferNodes FleetVerb = "transfer"    // takes Transfers, in place of those that have not begun, and Busy

	BeginRegrouping FleetVerb = "begin" // this and the next take Regrouping
	EndRegrouping   FleetVerb = "end"
	RemoveGroups    FleetVerb = "remove groups" // of Regrouping.Removes, if it is time. Otherwise ask again
)

// A FleetRequest is the operator's change of the fleet.
type FleetRequest struct {
	Verb        FleetVerb
	Machine     cluster.Machine
	Invitation  *Invitation
	Grant       Grant
	Restart     uint64
	DeadAfterMs int64
	Busy        []BusyGroup `msg:",omitempty"`
	Transfers   []Transfer
	Regrouping  *Regrouping
}

// A FleetReply is the roster with its fleet, and what the leader knows of the machines.
type FleetReply struct {
	Roster   Roster
	Silence  Silence
	Restarts map[string]uint64 // each machine's last Attendance.Restart, by name
	Disks    map[string]Disk   // likewise
	Healing  []string          // as in HealthReply
}

// A JoinRequest uses an invitation.
type JoinRequest struct {
	Claim string // a random text, which the machine keeps until it is done, so that it alone can ask again
	Done  bool   // the machine has saved its files, so the invitation ends
}

// A JoinReply has all that a new machine needs.
type JoinReply struct {
	Sealed      []byte
	ClusterFile []byte
}
