package health

import (
	"context"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// fresh is how long a report is reused, so that many onlookers cost no more than one.
	fresh = 900 * time.Millisecond
	// patience is how long a node may take to answer before it counts as down.
	patience = 800 * time.Millisecond
	// stale is the longest time over which a latency still counts as live.
	stale = 10 * time.Second
)

// A Monitor makes reports.
type Monitor struct {
	network *peers.Network

	mu      wait.Mutex
	askedAt time.Time
	last    *survey
	report  *Report
}

// A survey is the answers from which a report is made.
type survey struct {
	members  []*peers.Member
	replies  map[string]*protocol.HealthReply // none for a node that is down
	failures map[string]error
	activity *protocol.ActivityReply
	next     map[string]uint64 // each host's NextBlocks

	historyStoreIsShared bool
}

// NewMonitor returns a monitor of a gateway's or an operator's network.
func NewMonitor(n *peers.Network) *Monitor { return &Monitor{network: n} }

// Look returns the network's health. The report must not be changed.
// Its latency covers the time since the look before, so the first has none.
func (m *Monitor) Look() *Report {
	arrived := time.Now() // before the wait, so that all who queue behind a slow survey share the next
	m.mu.Lock()
	defer m.mu.Unlock()
	age := arrived.Sub(m.askedAt)
	if age < fresh {
		return m.report
	}
	m.askedAt = time.Now()
	s := m.survey()
	m.report = s.report()
	m.report.Moves = m.moves()
	if m.report.Leader != "" {
		m.report.TeamCount, m.report.Teams = m.teams()
	}
	m.report.UnixMs = m.askedAt.UnixMilli()
	if age < stale {
		m.report.Latency = latency(m.last, s)
	}
	m.last = s
	return m.report
}

func (m *Monitor) moves() (moves []Move) {
	ctx, cancel := context.WithTimeout(context.Background(), patience/2)
	defer cancel()
	states, _ := m.network.Moves(ctx) // the report will say if no sequencer leads
	for i := range states {
		moves = append(moves, Move{states[i].Range.String(), states[i].To, states[i].Describe()})
	}
	return moves
}

func (m *Monitor) survey() *survey {
	s := &survey{members: m.network.Members(), next: map[string]uint64{}, historyStoreIsShared: m.network.HistoryStoreIsShared}
	s.replies, s.failures = askAll(s.members, protocol.Health, &protocol.None{})

	var hosts []string
	request := new(protocol.ActivityRequest)
	for _, member := range s.members {
		if reply := s.replies[member.Name]; reply != nil && member.Role == cluster.Host {
			hosts = append(hosts, member.Name)
			request.Hosts = append(request.Hosts, protocol.HostProgress{Group: member.Group, Position: reply.Position})
		}
	}
	var relays []*peers.Member
	for _, member := range m.network.Relays() {
		if reply := s.replies[member.Name]; reply != nil && reply.NotReady == "" {
			relays = append(relays, member)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var err error
	if s.activity, err = peers.Ask(ctx, relays, protocol.Activity, request, patience/2); err != nil {
		s.activity = new(protocol.ActivityReply) // the report will say what ails the relays
	}
	for i, block := range s.activity.NextBlocks {
		s.next[hosts[i]] = block
	}
	return s
}

// AskAll calls all the members at once, and returns by name the replies that come in time.
func AskAll[Request, Reply any](members []*peers.Member, method *rpc.Method[Request, Reply], request *Request) map[string]*Reply {
	replies, _ := askAll(members, method, request)
	return replies
}

// askAll also returns the errors that come in time.
func askAll[Request, Reply any](members []*peers.Member, method *rpc.Method[Request, Reply], request *Request) (map[string]*Reply, map[string]error) {
	type answer struct {
		name  string
		reply *Reply
		err   error
	}
	answers := make(chan answer, len(members))
	for _, member := range members {
		method.Go(member.Peer, request, func(reply *Reply, err error) { answers <- answer{member.Name, reply, err} })
	}
	replies, failures, late := map[string]*Reply{}, map[string]error{}, time.After(patience)
	for range members {
		select {
		case a := <-answers:
			if a.reply != nil {
				replies[a.name] = a.reply
			} else {
				failures[a.name] = a.err
			}
		case <-late:
			return replies, failures
		}
	}
	return replies, failures
}

// latency merges the receipts that each gateway gave between two surveys.
func latency(before, after *survey) *Latency {
	var merged []protocol.Bucket
	var total uint64
	for name, now := range after.replies {
		then := before.replies[name]
		if then == nil || then.UptimeMs > now.UptimeMs || len(then.Waits) != len(now.Waits) {
			continue
		}
		for i, bucket := range now.Waits {
			if i == len(merged) {
				merged = append(merged, protocol.Bucket{UpToMs: bucket.UpToMs})
			}
			count := bucket.Count - min(bucket.Count, then.Waits[i].Count)
			merged[i].Count += count
			total += count
		}
	}
	if total == 0 {
		return nil
	}
	return &Latency{P50Ms: quantile(merged, 0.5*float64(total)), P99Ms: quantile(merged, 0.99*float64(total))}
}

// quantile returns the wait of a given rank, as if each bucket's were spread evenly.
func quantile(buckets []protocol.Bucket, rank float64) (ms float64) {
	for _, b := range buckets {
		count := float64(b.Count)
		if rank <= count {
			return ms + (b.UpToMs-ms)*rank/count
		}
		ms, rank = b.UpToMs, rank-count
	}
	return ms
}
