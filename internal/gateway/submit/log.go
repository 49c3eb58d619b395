package submit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// While this many requests are on their way, the next one fills up.
	requestsInFlight = 4
	maxRequestBytes  = 1 << 20
	heartbeatEvery   = 100 * time.Millisecond
	// settleWithin is how long a verdict waits for a submission to travel with.
	settleWithin = 5 * time.Millisecond
	// tickHorizon is how long, besides trips to the sequencer, a transaction may take to land.
	tickHorizon = 30 * time.Millisecond
)

// A part is one caller's share of a request to the sequencer.
type part struct {
	code        [][]byte
	leases      []protocol.LeaseRequest
	submissions []protocol.Submission

	done       chan struct{}
	grants     []protocol.LeaseReply
	admissions []protocol.Admission
	doubt      bool
}

func (p *part) bytes() (n int) {
	for _, code := range p.code {
		n += len(code)
	}
	for i := range p.submissions {
		n += len(p.submissions[i].Attempt.Raw) + 64*len(p.submissions[i].Attempt.Claims)
	}
	return n
}

// A logClient batches everything that a gateway tells the sequencer.
type logClient struct {
	ctx       context.Context
	env       *node.Env
	wake      chan struct{}
	news      atomic.Pointer[news]
	usualTrip atomic.Int64
	// heard closes with the first reply.
	heard     chan struct{}
	firstTime sync.Once

	mu      sync.Mutex
	parts   []*part
	settled []entry.Settlement
}

// news is the last reply's view of the log.
type news struct {
	head     protocol.Head
	wallMs   int64
	at       time.Time
	gateways []string
}

func newLogClient(ctx context.Context, env *node.Env) *logClient {
	c := &logClient{ctx: ctx, env: env, wake: make(chan struct{}, 1), heard: make(chan struct{})}
	c.news.Store(&news{})
	c.nudge()
	go c.run()
	return c
}

func (c *logClient) nudge() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// send returns once the sequencer has answered the part, however long that takes.
func (c *logClient) send(p *part) error {
	p.done = make(chan struct{})
	c.mu.Lock()
	c.parts = append(c.parts, p)
	c.mu.Unlock()
	c.nudge()
	select {
	case <-p.done:
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

func (c *logClient) settle(s entry.Settlement) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.settled = append(c.settled, s); len(c.settled) == 1 {
		time.AfterFunc(settleWithin, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			if len(c.settled) > 0 && c.settled[0].Position == s.Position {
				c.nudge()
			}
		})
	}
}

func (c *logClient) run() {
	slots := make(chan struct{}, requestsInFlight)
	heartbeat := time.NewTicker(heartbeatEvery)
	defer heartbeat.Stop()
	for {
		select {
		case <-c.wake:
		case <-heartbeat.C:
		case <-c.ctx.Done():
			return
		}
		slots <- struct{}{}
		request, parts := c.take()
		go func() {
			defer func() { <-slots }()
			c.deliver(request, parts)
		}()
	}
}

func (c *logClient) take() (*protocol.SubmitRequest, []*part) {
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case <-c.wake: // whatever raised it is taken now
	default:
	}
	request := &protocol.SubmitRequest{Gateway: c.env.Self.Name, Settled: c.settled}
	n := 0
	for size := 0; n < len(c.parts) && size < maxRequestBytes; n++ {
		p := c.parts[n]
		size += p.bytes()
		request.Code = append(request.Code, p.code...)
		request.Leases = append(request.Leases, p.leases...)
		request.Submissions = append(request.Submissions, p.submissions...)
	}
	parts := c.parts[:n:n]
	if c.parts, c.settled = c.parts[n:], nil; len(c.parts) > 0 {
		c.nudge()
	}
	return request, parts
}

func (c *logClient) deliver(request *protocol.SubmitRequest, parts []*part) {
	sent := time.Now()
	reply, doubt, err := c.env.Network.Submit(c.ctx, request)
	for err != nil {
		if c.ctx.Err() != nil {
			return
		}
		c.env.Log.Warn("the sequencer rejects this gateway's requests", "code", rpc.CodeOf(err), "err", err)
		time.Sleep(time.Second)
		reply, _, err = c.env.Network.Submit(c.ctx, request)
		doubt = true
	}
	c.mu.Lock() // news must never go back: a refusal may rest on it
	if reply.Head.Seq > c.news.Load().head.Seq {
		c.news.Store(&news{reply.Head, reply.WallMs, time.Now(), reply.Gateways})
		c.env.Network.NoteHead(&reply.Head)
	}
	c.mu.Unlock()
	// One stall must not pass for the usual.
	usual := c.roundTrip()
	c.usualTrip.Store(int64(usual + (min(time.Since(sent), 2*usual+time.Millisecond)-usual)/16))
	c.firstTime.Do(func() { close(c.heard) })
	for _, p := range parts {
		p.grants, reply.Leases = reply.Leases[:len(p.leases)], reply.Leases[len(p.leases):]
		p.admissions, reply.Admissions = reply.Admissions[:len(p.submissions)], reply.Admissions[len(p.submissions):]
		p.doubt = doubt
		close(p.done)
	}
}

// roundTrip is how long the sequencer usually takes to answer.
func (c *logClient) roundTrip() time.Duration { return time.Duration(c.usualTrip.Load()) }

// spacingMs is about how long two hops take: the sequencer's answer takes four, and a sync.
func (c *logClient) spacingMs() uint8 { return uint8(min(c.roundTrip().Milliseconds()/2+1, 10)) }

// gateways returns the gateways that the sequencer has heard from lately.
func (c *logClient) gateways() []string { return c.news.Load().gateways }

// second returns the time of the block that a submission made now will land in at the latest.
func (c *logClient) second() uint64 {
	envs := c.envs(false)
	return envs[len(envs)-1].Time
}

// envs returns the block that a submission made now will probably land in. Near
// the end of a second, or for one that has been wrong before, it adds the next:
// many contracts touch other slots when the time has changed.
func (c *logClient) envs(wary bool) []evm.Env {
	n := c.news.Load()
	nowMs := n.wallMs + time.Since(n.at).Milliseconds()
	blockMs := entry.BlockInterval.Milliseconds()
	now := evm.Expect(&n.head, n.head.Block+uint64(nowMs/blockMs-n.wallMs/blockMs), max(n.head.Time, uint64(nowMs/1000)))
	horizon := tickHorizon + 3*c.roundTrip()
	if wary {
		horizon = time.Second
	}
	if soon := max(now.Time, uint64((nowMs+horizon.Milliseconds())/1000)); wary || soon != now.Time {
		return []evm.Env{now, evm.Expect(&n.head, now.Block+1, soon)}
	}
	return []evm.Env{now}
}
