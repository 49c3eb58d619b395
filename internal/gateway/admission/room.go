// Package admission says how much a gateway's clients may have waiting: the room for their transactions, and the gas for their backlogs.
//
// It keeps accounts and gives verdicts, and knows no transaction. The pool decides what waits and what is refused. Nothing here has a clock.
package admission

import (
	"sync"

	"weft.dev/weft/internal/platform/fair"
)

const (
	// JobBytes is what a job takes besides its transaction.
	JobBytes = 1536
	// youngBytes is the room for jobs that have not waited long, on top of the operator's room for the backlog.
	youngBytes = 256 << 20
	// Jobs that wait for a group may fill the backlog for as long as that is down. That must not have
	// any client's other jobs refused as soon as those are slow (P5). So they get one part in spareShare on top, out of youngBytes.
	spareShare = 4
	// ActiveBytes is the room for jobs that are under way. A client that has its share of that gets no core.
	ActiveBytes = 16 << 20
)

// A Footprint is the bytes that a job, a client or all clients take of each kind of room. Only a Room changes one.
type Footprint struct {
	All      int // every job
	Staying  int // those of the backlog
	Stranded int // as much of Staying as may wait for a whole outage
	Spare    int // late jobs that are kept beside a backlog which stranded ones have filled
	Active   int // those that have a run or an offer
	Stored   int // what has no job yet, or waits for another gateway's
}

// Add adds another footprint.
func (f *Footprint) Add(other Footprint) {
	f.All, f.Staying, f.Stranded = f.All+other.All, f.Staying+other.Staying, f.Stranded+other.Stranded
	f.Spare, f.Active, f.Stored = f.Spare+other.Spare, f.Active+other.Active, f.Stored+other.Stored
}

// A Room is one shard's part of a gateway's memory for transactions. It is not safe for concurrent use.
//
// Room goes by age, so nothing needs to be known about a transaction in advance, and one that does not have to wait is never turned away
// for the sake of those that do. One client alone may have the size of each kind, and many together up to twice that: see fair.HasRoom.
type Room struct {
	size Footprint
	used Footprint // the sum of the clients' footprints, each of which is the sum of its jobs' and what it has stored
}

// NewRoom returns a shard's room, in a gateway whose backlog may have so many small transactions.
func NewRoom(waiting, shards int) Room {
	const smallJob = JobBytes + 512
	waiting = (waiting + shards - 1) / shards
	staying, young := waiting*smallJob, youngBytes/shards
	return Room{size: Footprint{
		All: staying + young, Staying: staying, Spare: waiting / spareShare * smallJob, Active: ActiveBytes, Stored: staying + min(staying, young)/2,
	}}
}

// Used returns what all clients take.
func (r *Room) Used() Footprint { return r.used }

// Change gives a client's job more room, or takes some back.
func (r *Room) Change(client, job *Footprint, by Footprint) {
	job.Add(by)
	client.Add(by)
	r.used.Add(by)
}

// AddStored is Change for what has no job.
func (r *Room) AddStored(client *Footprint, bytes int) {
	client.Stored, r.used.Stored = client.Stored+bytes, r.used.Stored+bytes
}

func admits(own, used, size int) bool { return fair.HasRoom(own, 2*size-used) }

// Admits reports whether a client may bring another transaction. What is stored counts with the jobs.
func (r *Room) Admits(client *Footprint) bool {
	return admits(client.All+client.Stored, r.used.All+r.used.Stored, r.size.All)
}

// AdmitsStored reports whether a client may have more stored.
func (r *Room) AdmitsStored(client *Footprint) bool {
	return admits(client.Stored, r.used.Stored, r.size.Stored)
}

// AdmitsStaying reports whether a client may have another job in the backlog.
func (r *Room) AdmitsStaying(client *Footprint) bool {
	return admits(client.Staying, r.used.Staying, r.size.Staying)
}

// AdmitsActive reports whether a client with so many active bytes may have more.
func (r *Room) AdmitsActive(own int) bool { return admits(own, r.used.Active, r.size.Active) }

// AdmitsSpare reports whether a job lacks room only because of stranded ones, whoever has sent those, and there is spare room for it.
// What the job has of that already does not count against it.
func (r *Room) AdmitsSpare(client, job *Footprint) bool {
	isCrowdedOut := job.Spare > 0 || admits(client.Staying-client.Stranded, r.used.Staying-r.used.Stranded, r.size.Staying)
	return isCrowdedOut && admits(client.Spare-job.Spare, r.used.Spare-job.Spare, r.size.Spare)
}

// Backlogs counts each client's jobs in the backlogs of all shards, so that more shards do not let a client keep more.
type Backlogs struct {
	mu       sync.Mutex
	byClient map[uint64]int // never 0
}

// NewBacklogs returns those of a gateway, which are safe for concurrent use.
func NewBacklogs() *Backlogs { return &Backlogs{byClient: map[uint64]int{}} }

// Add counts so many more of a client's.
func (b *Backlogs) Add(client uint64, n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.byClient[client] += n; b.byClient[client] == 0 {
		delete(b.byClient, client)
	}
}

// Of returns a client's count.
func (b *Backlogs) Of(client uint64) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.byClient[client]
}
