package txpool_test

import (
	"fmt"
	"time"

	"weft.dev/weft/internal/forerunner/ahead"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A forerunner is a real one, and its ahead.World.
type forerunner struct {
	*ahead.Forerunner
	loop
}

func (n *network) startForerunners() {
	for i := range 2 {
		f := &forerunner{loop: loop{node: &node{n: n, name: fmt.Sprint("forerunner-", i)}}}
		f.start()
		n.forerunners = append(n.forerunners, f)
	}
}

func (f *forerunner) start() {
	f.Forerunner = ahead.New(ahead.Config{Codes: allCode(f.n.code), Cores: cores, KeptBytes: 64 << 20}, &f.clock, f)
}

func (f *forerunner) read(packed *entry.PackedBatch) {
	batch, err := ahead.Decode(packed, allCode(f.n.code))
	if err != nil {
		f.n.Fatal(err)
	}
	f.n.send(hop, f.isStopped, func() { f.Take(batch) })
}

func (f *forerunner) Code(_ protocol.CodeRef, done func(error)) { f.afterWork(0, func() { done(nil) }) }

func (f *forerunner) Execute(w *ahead.Worker) { f.drive(w, f.n.now) }

// drive is as a loop's.
func (f *forerunner) drive(w *ahead.Worker, at time.Duration) {
	for w.Next(func() { f.afterWork(0, func() {}) }) {
		if at += time.Duration(w.Run(f.n.executor)) * f.n.perGas; at >= f.n.now+hop/2 {
			f.afterWork(max(at-f.n.now, hop/2), func() { f.drive(w, max(at, f.n.now-hop)) })
			return
		}
	}
}

func (l *loop) Runs(name string, request *protocol.RunsRequest, done func(*protocol.RunsReply, error)) {
	for _, f := range l.n.forerunners {
		if f.name == name {
			l.n.send(hop, f.isStopped, func() {
				f.Ask(request, func(reply *protocol.RunsReply) { l.answer(others, func() { done(reply, nil) }) })
			})
		}
	}
}
