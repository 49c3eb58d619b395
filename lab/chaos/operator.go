package chaos

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/lab/checker"
)

// replace puts a new node in place of a sequencer, the leader or a host, which may have died for good.
func (s *stage) replace(r *rand.Rand) {
	old := pick(r, []string{s.leader(), pick(r, s.role(cluster.Sequencer)), pick(r, s.role(cluster.Host))})
	heir, dead := cluster.Node{Name: fmt.Sprintf("heir-%d", r.Uint32())}, r.IntN(2) == 0
	defer s.note(&checker.Fault{Forgot: true}, "%s (dead: %t) is replaced by %s", old, dead, heir.Name)()
	if dead {
		s.do(launch.Wipe, old)
	}
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	editor, err := membership.Open(ctx, s.ClusterFile, io.Discard)
	if s.check(err); err != nil {
		return
	}
	defer editor.Close()
	s.check(editor.Replace(ctx, old, heir, "", false))
	s.File = editor.File
	s.board.introduce(s.File.Nodes)
}

// restore goes beyond what replicas can bear: a whole group loses its disks, some time after a backup.
func (s *stage) restore(r *rand.Rand) {
	g := r.IntN(len(s.knots))
	hosts := s.group(g)
	defer s.note(&checker.Fault{Forgot: true}, "group %d is backed up, loses all its disks, and is restored", g)()
	operator, err := node.Dial(s.ClusterFile)
	if s.check(err); err != nil {
		return
	}
	defer operator.Close()
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	b := &backup.Backup{FS: vfs.Default, Dir: filepath.Join(s.dir, "backup"), Cluster: s.File, Log: slog.New(slog.DiscardHandler)}
	s.check(b.Keep(ctx, operator, backup.Schedule{Groups: []entry.Group{entry.Group(g)}}))
	s.while(r)
	s.do(launch.Wipe, hosts...)
	_, err = b.Restore(ctx, entry.Group(g), vfs.Default, s.disk(pick(r, hosts)))
	s.check(err)
	s.do(launch.Start, hosts...)
}
