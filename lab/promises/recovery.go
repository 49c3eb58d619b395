package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/certs"
)

// withoutBackup recovers the whole network twice under load. In between a group is split, so the second recovery meets the first one's log, and moved ranges.
func withoutBackup(s *stage) {
	s.rest(12) // so that the beginning has been pruned
	s.loseTheLog("first")
	s.rest(4)
	s.regroup("a group is split", func(ctx context.Context, e *membership.Editor) error {
		return e.SplitGroup(ctx, entry.Group(s.record.Seed%uint64(groups)), nil, false)
	})
	s.loseTheLog("second")
}

// loseTheLog wipes most sequencers, a group and a history node, while another group's entries are unsettled, and recovers from the other disks.
// The leader's is among those, and it outlives the quorum. So every saved transaction must be kept, and the judge needs no excuse.
func (s *stage) loseTheLog(name string) {
	all, sequencers, order := s.names(nil), s.role(cluster.Sequencer), s.r.Perm(groups)
	lost := slices.Concat(s.some(len(sequencers)/2+1, without(sequencers, s.leader()...)), s.group(order[0]), s.some(1, s.role(cluster.History)))
	f := Fault{What: fmt.Sprint(lost, " lose their disks, and the network is recovered without a backup"), Class: severe, Nodes: all, Forgets: true, NoHistory: true, Recovers: true}
	s.during(f, func() {
		s.do(launch.Pause, s.group(order[1])...)
		s.rest(1)
		s.do(launch.Wipe, lost...)
		s.rest(2)
		s.do(launch.Kill, all...)
		if s.operated("K2", s.recoverWithoutBackup(filepath.Join(s.dir, name)), f.What); s.ctx.Err() == nil {
			s.start(all...)
		}
	}, all...)
}

func (s *stage) recoverWithoutBackup(old string) error {
	return s.recoverInPlace(old, filepath.Join(old, "backup"), recovery.Target{})
}

// recoverInPlace follows docs/recovery.md. It moves the surviving disks to a new folder, and puts the new network's files where the old network's were.
func (s *stage) recoverInPlace(old, from string, until recovery.Target) error {
	path := s.network.ClusterFile
	if err := errors.Join(os.Mkdir(old, 0o755), os.Rename(filepath.Join(s.dir, "nodes"), filepath.Join(old, "nodes"))); err != nil {
		return err
	}
	b, err := backup.OpenWith(from, path, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	options := recovery.Options{First: true, Until: until, Logs: []backup.NodeFolder{{FS: vfs.Default, Dir: old}}}
	next := *recovery.WithNewestNodes(s.ctx, b, options)
	result, err := recovery.Run(s.ctx, b, options)
	if err != nil {
		return err
	}
	next.Nodes, next.RemovedGroups, next.History = result.Nodes, result.RemovedGroups, b.Cluster.History
	if err := errors.Join(os.RemoveAll(certs.Beside(path)), cluster.ForbidFounding(s.dir), next.Save(path), deploy.Refresh(path)); err != nil {
		return err
	}
	b = &backup.Backup{FS: vfs.Default, Dir: b.Dir, Cluster: &next, ClusterFile: path, Log: b.Log}
	for _, n := range next.Nodes {
		if _, err := restore.Node(s.ctx, b, n, vfs.Default, s.disk(n.Name)); err != nil {
			return fmt.Errorf("restoring %s: %w", n.Name, err)
		}
	}
	return nil
}

// recoveriesBefore counts the recoveries whose nodes had been started when a call ended. Each has ended all filters, and changed the signer of checkpoints.
func (r *Record) recoveriesBefore(c *Call) (count int) {
	for _, f := range r.Faults {
		if f.Recovers && f.undone() <= c.Ended {
			count++
		}
	}
	return count
}
