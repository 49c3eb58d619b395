package relay

import (
	"context"
	"fmt"
	"testing"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// BenchmarkDeliver times a batch of 25 entries, each for two of 25 busy groups, from Append
// until all their hosts have been answered. The hosts of the other groups wait all the while.
func BenchmarkDeliver(b *testing.B) {
	const busy, replicas = 25, 3
	for _, groups := range []int{busy, 400} {
		b.Run(fmt.Sprint(groups, " groups"), func(b *testing.B) {
			m, answered := newRecent(), make(chan struct{}, busy*replicas)
			m.restart(protocol.Head{}, nil)
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			go m.deliver(ctx)
			var wait func(g entry.Group, after entry.Position)
			wait = func(g entry.Group, after entry.Position) {
				reply := func(reply *protocol.FollowReply, err error) {
					if err == nil {
						if wait(g, reply.Watermark); len(reply.Part) > 0 {
							answered <- struct{}{}
						}
					}
				}
				m.follow(&poll{FollowRequest: &protocol.FollowRequest{Group: g, After: after}, since: time.Now(), reply: reply, old: func(p *poll) { wait(g, m.end().Position) }})
			}
			for i := range groups * replicas {
				wait(entry.Group(i/replicas), 0)
			}
			var last entry.Position
			for seq := uint64(1); b.Loop(); seq++ {
				batch := &entry.Batch{Seq: seq, Block: seq / 100}
				for g := range entry.Group(busy) {
					last++
					batch.Entries = append(batch.Entries, &entry.Entry{Place: entry.Place{Position: last, Groups: []entry.Group{g, (g + 1) % busy}}})
				}
				batch.Last = last
				m.append(pack(batch))
				for range busy * replicas {
					<-answered
				}
				m.wrote(seq)
			}
		})
	}
}
