package sequencer

import (
	"context"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/sequencer/derive"
	"weft.dev/weft/internal/sequencer/raftloop"
	"weft.dev/weft/internal/sequencer/table"
)

const (
	// The pipeline takes no task while it has this many, or while their records take this much memory.
	mostJobs     = 16
	mostJobBytes = 32 << 20
	// keepJobBytes bounds the memory that a job keeps for its next record.
	keepJobBytes = 4 << 20
	// A record below shortRecordBytes, of about twenty transactions, is applied in about the time that two goroutines take to wake.
	shortRecordBytes = 12 << 10
)

// A job is a task on its way through the pipeline. One goroutine has it at a time.
type job struct {
	task
	derive.Record // if the task is a proposal
}

// A stage is one step of applying. It works on one job at a time, in the order of the log.
type stage struct {
	work  func(*job) error
	meter meter
}

// A meter times serial work.
type meter struct {
	since atomic.Int64 // on the clock of uptime; 0 while there is no work
	total atomic.Int64
}

func (m *meter) begin()              { m.since.Store(int64(raftloop.Uptime())) }
func (m *meter) end()                { m.total.Add(int64(raftloop.Uptime()) - m.since.Swap(0)) }
func (m *meter) busy() time.Duration { return time.Duration(m.total.Load()) }

func (s *stage) do(j *job) error { return j.blame(s.measure(func() error { return s.work(j) })) }

func (s *stage) measure(work func() error) (err error) {
	defer table.Recover(&err)
	s.meter.begin()
	defer s.meter.end()
	return work()
}

// A pipeline takes tasks through three stages, each of which has a goroutine. Only the rules depend on the
// records before, so the other two stages take all else off the goroutine that bounds the log's rate.
//
// While the pipeline is empty, the goroutine that calls add may use the state of every stage.
// So at a low load that goroutine runs all three stages itself, and no task waits for another goroutine to wake.
type pipeline struct {
	decode, rules, publish stage

	toRules, toPublish, ended chan *job // each has room for all the jobs, so nobody waits to send

	// These belong to the goroutine that calls add.
	spare       []*job
	jobs, bytes int // that have gone to the rules, and have not been taken from ended
}

func (p *pipeline) open(decode, rules, publish func(*job) error) {
	p.decode.work, p.rules.work, p.publish.work = decode, rules, publish
	p.toRules, p.toPublish, p.ended = make(chan *job, mostJobs), make(chan *job, mostJobs), make(chan *job, mostJobs)
}

// add waits for room. After an error, of any stage, no later task reaches that stage.
func (p *pipeline) add(ctx context.Context, t task) error {
	for len(p.ended) > 0 || p.jobs >= mostJobs || p.bytes > mostJobBytes {
		if err := p.takeEnded(ctx); err != nil {
			return err
		}
	}
	j := p.newJob(t)
	if err := p.decode.do(j); err != nil {
		return err
	}
	if p.jobs > 0 || len(t.record.Data) >= shortRecordBytes {
		p.jobs, p.bytes = p.jobs+1, p.bytes+j.Decoded.Size()
		p.toRules <- j
		return nil
	}
	defer p.keep(j)
	if err := p.rules.do(j); err != nil {
		return err
	}
	return p.publish.do(j)
}

// alone waits until the pipeline is empty, and then does work that may use the state of every stage.
func (p *pipeline) alone(ctx context.Context, work func() error) error {
	for p.jobs > 0 {
		if err := p.takeEnded(ctx); err != nil {
			return err
		}
	}
	return p.rules.measure(work)
}

func (p *pipeline) takeEnded(ctx context.Context) error {
	select {
	case j := <-p.ended:
		p.jobs, p.bytes = p.jobs-1, p.bytes-j.Decoded.Size()
		p.keep(j)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// newJob takes the job that ended last, whose memory is the likeliest to be in a cache.
func (p *pipeline) newJob(t task) *job {
	last := len(p.spare) - 1
	if last < 0 {
		return &job{task: t}
	}
	j := p.spare[last]
	j.task, p.spare = t, p.spare[:last]
	return j
}

func (p *pipeline) keep(j *job) {
	if j.Decoded.Size() <= keepJobBytes {
		j.task = task{}
		j.Reset()
		p.spare = append(p.spare, j)
	}
}

func (p *pipeline) runRules(ctx context.Context) error {
	return p.rules.run(ctx, p.toRules, p.toPublish)
}

func (p *pipeline) runPublisher(ctx context.Context) error {
	return p.publish.run(ctx, p.toPublish, p.ended)
}

func (s *stage) run(ctx context.Context, in <-chan *job, out chan<- *job) error {
	for {
		select {
		case j := <-in:
			if err := s.do(j); err != nil {
				return err
			}
			out <- j
		case <-ctx.Done():
			return nil
		}
	}
}

// workingSince returns when the oldest work under way began, on the clock of uptime, or 0 if no stage has any.
func (p *pipeline) workingSince() (oldest int64) {
	for _, s := range [...]*stage{&p.decode, &p.rules, &p.publish} {
		if since := s.meter.since.Load(); since != 0 && (oldest == 0 || since < oldest) {
			oldest = since
		}
	}
	return oldest
}
