// Package probe questions one host directly while it is wiped, replaced or restarted, and times its way back.
//
// The host may decline any question, but every answer that it gives must be the one that its replicas give
// for the same position. The probe only asks: it starts and stops nothing, so it works from any machine.
package probe

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	askEvery = 50 * time.Millisecond
	// A host waits about a second for a position that it lacks.
	hostPatience  = 3 * time.Second
	peersPatience = 30 * time.Second
)

// Report is what a probe saw.
type Report struct {
	Host     string         `json:"host"`
	Rebuilds []Rebuild      `json:"rebuilds"`
	Checked  map[string]int `json:"checked"`  // answers, by question
	Declined int            `json:"declined"` // questions that got an error or nothing
	// Unchecked counts the answers for which no replica gave its own.
	Unchecked int `json:"unchecked"`
	// Digests has each replica's, the host's too, at the position at which the probe ended.
	Digests    map[string]uint64 `json:"digests"`
	Position   entry.Position    `json:"position"`
	Mismatches verify.Mismatches `json:"mismatches"`
}

// Err is nil if the host came back, and every answer was checked and right.
func (r *Report) Err() error {
	if _, back := r.Digests[r.Host]; r.Mismatches.Count == 0 && (!back || len(r.Digests) < 2) {
		return fmt.Errorf("at the end, %s or all its replicas gave no digest", r.Host)
	}
	if r.Mismatches.Count == 0 && r.Unchecked > 0 {
		return fmt.Errorf("%d answers of %s could not be checked", r.Unchecked, r.Host)
	}
	return r.Mismatches.Err()
}

// Print writes the report for a person, all but its Mismatches.
func (r *Report) Print(w io.Writer) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(w, "%-10s %s\n", label, fmt.Sprintf(format, args...))
	}
	for _, rebuild := range r.Rebuilds {
		line("rebuild", "%s %v", r.Host, rebuild)
	}
	line("watched", "%s declined %d questions; answers checked: %v; unchecked: %d; wrong: %d", r.Host, r.Declined, r.Checked, r.Unchecked, r.Mismatches.Count)
	for _, name := range slices.Sorted(maps.Keys(r.Digests)) {
		line("digest", "%016x on %s at position %d", r.Digests[name], name, r.Position)
	}
}

// A Probe is at work from Start until Stop.
type Probe struct {
	net     *peers.Network
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu     sync.Mutex
	report Report
	topics topics
}

// Start begins to question the named host, which may be one that has yet to join the network.
func Start(ctx context.Context, net *peers.Network, host string) (*Probe, error) {
	if m := net.Member(host); m != nil && m.Role != cluster.Host {
		return nil, fmt.Errorf("%s is not a host", host)
	}
	p := &Probe{net: net, report: Report{Host: host, Checked: map[string]int{}, Digests: map[string]uint64{}}}
	running, stop := context.WithCancel(ctx)
	p.stop = stop
	// A round that has begun is finished, so that no answer goes unchecked.
	repeat := func(round func(context.Context, *subject)) {
		p.workers.Go(func() {
			for ; running.Err() == nil; time.Sleep(askEvery) {
				if s := p.subject(); s != nil {
					round(ctx, s)
				}
			}
		})
	}
	p.workers.Go(func() { p.followRoster(running) })
	repeat(p.chooseTopics)
	repeat((&timer{Probe: p, began: time.Now()}).look)
	for name, ask := range questions {
		repeat(func(ctx context.Context, s *subject) { p.question(ctx, s, name, ask) })
	}
	return p, nil
}

// Stop waits, for as long as patience, until the host has the whole log. Then it compares the replicas' digests.
func (p *Probe) Stop(ctx context.Context, patience time.Duration) *Report {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for ctx.Err() == nil && !p.compareDigests(ctx) {
		time.Sleep(askEvery)
	}
	time.Sleep(2 * askEvery) // for the timer to see it too
	p.stop()
	p.workers.Wait()
	return &p.report
}

// compareDigests reports whether the host gave one.
func (p *Probe) compareDigests(ctx context.Context) bool {
	s := p.subject()
	head, err := p.net.Latest(ctx)
	if s == nil || err != nil {
		return false
	}
	request := &protocol.DigestRequest{At: head.Position}
	own, err := askHost(ctx, s, protocol.Digest, request)
	if err != nil {
		return false
	}
	digests := map[string]uint64{s.host.Name: own.Digest}
	for _, m := range s.peers {
		if theirs, err := askPeers(ctx, &subject{peers: []*peers.Member{m}}, protocol.Digest, request); err == nil {
			digests[m.Name] = theirs.Digest
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.report.Position, p.report.Digests = head.Position, digests
	for name, digest := range digests {
		if digest != own.Digest {
			p.report.Mismatches.Addf("%s ends with another digest than %s", s.host.Name, name)
		}
	}
	return true
}

// followRoster finds a host that is replaced at its new address.
func (p *Probe) followRoster(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(10 * askEvery) {
		_ = p.net.UpdateNodes(ctx) // the old list will do
	}
}

// A subject is the host and its replicas, as they are now.
type subject struct {
	host  *peers.Member
	peers []*peers.Member
}

func (p *Probe) subject() *subject {
	host := p.net.Member(p.report.Host)
	if host == nil {
		return nil
	}
	peers := slices.DeleteFunc(slices.Clone(p.net.Hosts(host.Group)), func(m *peers.Member) bool { return m.Name == host.Name })
	slices.Reverse(peers) // those that stand by have more to spare
	return &subject{host, peers}
}

// A question ends in nil if the host's answer was right. Any error but these says how it was wrong.
var (
	errNotAsked  = errors.New("there was nothing to ask")
	errDeclined  = errors.New("the host declined")
	errUnchecked = errors.New("no replica answered")
)

func (p *Probe) question(ctx context.Context, s *subject, name string, ask question) {
	asking, cancel := context.WithTimeout(ctx, hostPatience)
	defer cancel()
	head, err := p.net.Latest(asking)
	p.mu.Lock()
	t := p.topics
	p.mu.Unlock()
	if err != nil || len(t.results) == 0 {
		return
	}
	t.head = head.Position
	err = ask(ctx, s, &t)
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case errors.Is(err, errNotAsked):
	case errors.Is(err, errDeclined):
		p.report.Declined++
	case errors.Is(err, errUnchecked):
		p.report.Unchecked++
	case err != nil:
		p.report.Mismatches.Addf("%s gave a wrong %s: %v", s.host.Name, name, err)
		fallthrough
	default:
		p.report.Checked[name]++
	}
}

// askHost asks once. rpc.Invalid is an answer: the questions are all valid.
func askHost[Request, Reply any](ctx context.Context, s *subject, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, hostPatience)
	defer cancel()
	reply, err := method.Call(ctx, s.host.Peer, request)
	if err != nil && rpc.CodeOf(err) != rpc.Invalid {
		return nil, errDeclined
	}
	return reply, err
}

func askPeers[Request, Reply any](ctx context.Context, s *subject, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, peersPatience)
	defer cancel()
	reply, err := peers.Ask(ctx, s.peers, method, request, time.Second)
	if err != nil {
		return nil, errUnchecked
	}
	return reply, nil
}
