package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/peers"
)

// uploads takes snapshots more often than the retention, so the newest would not give a restored host all of its past.
func uploads(s *stage) {
	order := s.r.Perm(groups)
	stop := s.keepBackingUp(backup.Schedule{Upload: filepath.Join(s.dir, "uploads"), Every: 2 * time.Second})
	defer stop()
	s.rest(4)
	replicas := s.group(order[0])
	s.strike(minor(replicas[len(replicas)-1]), killed, 4) // so another one uploads on top of its layers
	s.rest(3)
	s.restore(order[0], 1)
	s.rest(4)
	s.verifyGroup(order[0])
	s.goBack(order[1], order[2], stop)
	s.rest(3)
	s.verifyGroup(order[1])
}

func (s *stage) verifyGroup(g int) {
	s.operate("K5", fmt.Sprint("verifying group ", g), patience, func(ctx context.Context, operator *peers.Network) error {
		b := s.backup()
		b.Network = operator
		audit, err := restore.Verify(ctx, b, entry.Group(g), backup.Folder{FS: vfs.Default, Path: filepath.Join(s.dir, fmt.Sprint("verified-", g))})
		if err != nil {
			return err
		}
		return audit.Err()
	})
}

// goBack moves a contract by mistake, and recovers the network to a time before that, without any host's disk.
// The gateways are down from before that time, so clients have seen nothing that is given up, and the judge needs no excuse.
func (s *stage) goBack(from, to int, stopBackup func()) {
	all, contract := s.names(nil), s.knots[from]
	f := Fault{What: fmt.Sprintf("%s is moved by mistake, and the network goes back to before that", contract), Class: severe, Nodes: all, Forgets: true, NoHistory: true, Recovers: true}
	s.during(f, func() {
		s.do(launch.Kill, s.role(cluster.Gateway)...)
		s.rest(2)
		until := recovery.Target{Time: time.Now()}
		s.move(contract, to, false)
		s.rest(5) // for snapshots that have the mistake
		stopBackup()
		s.do(launch.Wipe, s.role(cluster.Host)...)
		s.do(launch.Kill, all...)
		if s.operated("K22", s.recoverInPlace(filepath.Join(s.dir, "old"), s.backup().Dir, until), f.What); s.ctx.Err() == nil {
			s.start(all...)
		}
		s.state.Lock()
		defer s.state.Unlock()
		delete(s.moved, contract)
	}, all...)
	s.operate("K22", "the mistake is undone", patience, func(ctx context.Context, operator *peers.Network) error {
		_, err := operator.Moves(ctx)
		if g, _ := operator.Placement().At(contract, entry.Forever); int(g) != from {
			err = errors.Join(err, fmt.Errorf("%s is in group %d, and not in group %d", contract, g, from))
		}
		return err
	})
}
