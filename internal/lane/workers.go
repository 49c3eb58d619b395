package lane

import (
	"context"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/lane/serial"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/workers"
)

// With more than mostWorkers, the loop's own part of the work would be the limit.
const mostWorkers = 6

// Workers are a lane's serial.Workers, each a goroutine.
type Workers []*worker

type worker struct {
	trains chan train
	busy   atomic.Int64
	open   atomic.Int32 // trains that it has yet to run
	lapAt  time.Duration
}

type train struct {
	run  func(serial.Lap)
	done func()
}

// StartWorkers starts one for every two of the process's cores, or half as many for a loop that is not the first. They report to that loop, until the context ends.
func StartWorkers(ctx context.Context, to *loop.Loop, index int) Workers {
	all := make(Workers, min(workers.Cores()/2, mostWorkers)/min(1+index, 2))
	for i := range all {
		all[i] = &worker{trains: make(chan train, serial.MostTrains)}
		go all[i].work(ctx, to)
	}
	return all
}

func (all Workers) Count() int { return len(all) }

func (all Workers) Start(i int, run func(serial.Lap), done func()) {
	all[i].open.Add(1)
	all[i].trains <- train{run, done}
}

// Busy returns how long a worker has been at work.
func (all Workers) Busy(i int) time.Duration { return time.Duration(all[i].busy.Load()) }

func (w *worker) hasWork() bool { return w.open.Load() > 0 }

func (w *worker) work(ctx context.Context, to *loop.Loop) {
	for {
		select {
		case t := <-w.trains:
			began := loop.Now()
			t.run(w.lap)
			w.busy.Add(int64(w.lapAt - began))
			to.Post(t.done)
			w.open.Add(-1)
		case <-ctx.Done():
			return
		}
	}
}

func (w *worker) lap(uint64) time.Duration {
	before := w.lapAt
	w.lapAt = loop.Now()
	return w.lapAt - before
}
