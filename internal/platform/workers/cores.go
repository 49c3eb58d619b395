package workers

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync"
	"syscall"
	"time"

	"weft.dev/weft/internal/platform/wait"
)

const (
	// A load is the cores in use, averaged over about this long.
	memory = 250 * time.Millisecond
	// One core is enough for up to quietLoad. Beyond it there are as many for each one in use.
	quietLoad = 0.25
	// A process that fills this much of its cores between two reviews gets more at once.
	fullShare = 0.8
	// Cores are given up only after a lull of this length.
	lull = 2 * time.Second

	soonestReview = 25 * time.Millisecond
	latestReview  = time.Second
)

// A governor decides how many cores are wanted.
type governor struct {
	share, most int // unless it is quiet, the process gets at least its share
	load        float64
	needed      int
	excessFor   time.Duration
	spares      int
}

// observe takes the CPU time that was used in the next stretch of time.
func (g *governor) observe(used, elapsed time.Duration) {
	weight := 1 - math.Exp(-float64(elapsed)/float64(memory))
	recent := float64(used) / float64(elapsed)
	g.load += weight * (recent - g.load)
	load, enough := g.load, 1
	if recent > fullShare*float64(g.needed) && g.spares == 0 {
		load = max(load, recent)
	}
	if load > quietLoad {
		enough = min(g.most, max(g.share, 1+int(load/quietLoad)))
	}
	if g.excessFor += elapsed; enough > g.needed/2 {
		g.needed, g.excessFor = max(g.needed, enough), 0
	} else if g.excessFor >= lull {
		g.needed, g.excessFor = enough, 0
	}
}

func (g *governor) wanted() int {
	if g.spares > 0 {
		return max(g.needed, g.share)
	}
	return g.needed
}

var process struct {
	sync.Mutex
	governor
	cores    int // 0 until Govern
	reviewed time.Time
	used     time.Duration
}

// Govern fits GOMAXPROCS to the load until the context ends, never above what it was. Until it is called,
// Review and Spare have no effect.
//
// With a core to spare, Go wakes a second thread whenever one goroutine hands work to
// another, and that thread usually finds nothing to do. So a quiet process keeps to one
// core, on which a message costs one wake-up. Work that would hold that core up calls Spare.
func Govern(ctx context.Context, share int) {
	p := &process
	p.Lock()
	p.most, p.reviewed, p.used = runtime.GOMAXPROCS(0), time.Now(), CPUTime()
	p.share, p.needed = min(share, p.most), min(share, p.most)
	use(p.wanted())
	p.Unlock()
	go func() {
		for range wait.Every(ctx, latestReview) {
			Review()
		}
	}()
}

// Cores returns GOMAXPROCS as it was before Govern or Limit. Whatever is sized once goes by that.
func Cores() int {
	process.Lock()
	defer process.Unlock()
	return cmp.Or(process.most, runtime.GOMAXPROCS(0))
}

// Limit sets GOMAXPROCS, in a process that does not call Govern.
func Limit(cores int) {
	process.Lock()
	defer process.Unlock()
	if now := runtime.GOMAXPROCS(0); cores != now {
		process.most = cmp.Or(process.most, now)
		runtime.GOMAXPROCS(cores)
	}
}

// Review looks at the load, unless that was done a moment ago. Called whenever
// work arrives, it meets a burst sooner than any timer that an idle process could afford.
func Review() {
	p := &process
	if !p.TryLock() {
		return
	}
	defer p.Unlock()
	if elapsed := time.Since(p.reviewed); p.cores > 0 && elapsed >= soonestReview {
		used := CPUTime()
		p.observe(used-p.used, elapsed)
		p.reviewed, p.used = p.reviewed.Add(elapsed), used
		use(p.wanted())
	}
}

// Spare keeps more than one core in use until EndSpare, for work that takes milliseconds or waits for a disk.
func Spare() {
	p := &process
	p.Lock()
	defer p.Unlock()
	if p.spares++; p.cores > 0 {
		use(p.wanted())
	}
}

// EndSpare ends one Spare. The cores go at the next review.
func EndSpare() {
	process.Lock()
	defer process.Unlock()
	process.spares--
}

func use(cores int) {
	if cores != process.cores {
		process.cores = cores
		runtime.GOMAXPROCS(cores)
	}
}

// CPUTime returns how much the process has used.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
