package backup_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/objects/objectstest"
)

// The drill, in package e2e, runs the commands on real processes. These tests cover the other kinds of store, and the refusals.

// loseNetwork ends the load, lets history seal it all, and takes every node's disk. It returns the history node's.
func loseNetwork(t *testing.T, r *hosttest.Rig) vfs.FS {
	r.Check()
	awaitSealed(t, r, r.Last())
	disk := r.FS("history-0")
	for _, n := range r.File.Nodes {
		r.Stop(n.Name)
		r.SetFS(n.Name, vfs.NewCrashableMem())
	}
	return disk
}

// bringBack restores only the nodes that need it, starts them all, and waits until they are ready.
func bringBack(t *testing.T, r *hosttest.Rig, b *backup.Backup) {
	t.Helper()
	for _, n := range r.File.Nodes {
		if n.Role == cluster.Host && !strings.HasSuffix(n.Name, "-0") {
			continue
		}
		if _, err := restore.Node(t.Context(), b, n, r.FS(n.Name), nodetest.Dir); err != nil {
			t.Fatalf("%s: %v", n.Name, err)
		}
		r.SetFS(n.Name, r.CopyDisk(n.Name)) // what it has written must survive a loss of power
	}
	var envs []*node.Env
	for _, n := range r.File.Nodes {
		envs = append(envs, r.Start(n.Name, roles.Run))
	}
	for _, env := range envs {
		r.Until(env.Self.Name+" is ready", func() bool { return env.NotReady() == "" })
	}
}

func TestANetworkComesBackFromABucket(t *testing.T) {
	if clocktest.Run(t, TestANetworkComesBackFromABucket) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 1, retentionSeconds, objectstest.Bucket(t))
	b := newBackup(t, r)
	r.Ready("history-0")
	r.Run(100)
	if err := b.Keep(t.Context(), r.Operator, once); err != nil {
		t.Fatal(err)
	}
	r.Move(0, 2) // to a group that has no snapshot
	r.Run(100)
	oldDisk := loseNetwork(t, r)
	for range 2 { // it may be repeated
		if result, err := recovery.FromStores(t.Context(), b, nil); err != nil || result.Position < r.Last() {
			t.Fatalf("position %d had a receipt, but the recovery is %+v, %v", r.Last(), result, err)
		}
	}

	r.SetFS("history-0", oldDisk)
	old := r.Start("history-0", roles.Run)
	r.Until("the old history node keeps off the bucket", func() bool { return strings.Contains(old.NotReady(), "history of another network") })
	r.Stop("history-0")
	r.SetFS("history-0", vfs.NewCrashableMem())

	bringBack(t, r, b)
	audit, err := verify.Network(t.Context(), r.File, r.Dial(certs.Operator))
	if err != nil || audit.Err() != nil || audit.Position < r.Last() {
		t.Error(audit, err)
	}
}

func TestANetworkComesBackAfterHistoryWasDropped(t *testing.T) {
	if clocktest.Run(t, TestANetworkComesBackAfterHistoryWasDropped) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	r.Run(100)
	dropped := r.Last()
	awaitSealed(t, r, dropped)
	r.Run(200)
	awaitSealed(t, r, r.Last()) // so the segment with that position ends before any snapshot, and is not the last
	if err := b.Keep(t.Context(), r.Operator, once); err != nil {
		t.Fatal(err)
	}
	r.Run(100)
	disk := loseNetwork(t, r)
	surviving := objects.Folder(disk, nodetest.Dir+"/"+history.OwnStore)
	for _, store := range []objects.Store{surviving, objects.Folder(b.FS, "/backup/history")} {
		listed, _ := store.List(t.Context(), segment.Segments, "")
		for _, object := range listed {
			if ref, _ := segment.ParseRef(object.Name, 0); ref.First <= dropped {
				r.File.History.DroppedBeforeBlock = ref.LastBlock + 1
				if err := store.Delete(t.Context(), object.Name); err != nil {
					t.Fatal(err)
				}
			}
		}
	}

	// Without the ledger the nonces are lost, and without its snapshot so is a group.
	names, _ := b.FS.List(b.Dir)
	snapshot := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "group-1-") })]
	for name, why := range map[string]string{"ledger": "nonces only as of position 0", snapshot: "state of group 1 only as of position 0"} {
		mustSucceed(t, b.FS.RemoveAll("/backup/"+name+".spare"))
		if err := b.FS.Rename("/backup/"+name, "/away"); err != nil {
			t.Fatal(err)
		}
		if _, err := recovery.FromStores(t.Context(), b, []objects.Store{surviving}); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("without %s: %v", name, err)
		}
		if err := b.FS.Rename("/away", "/backup/"+name); err != nil {
			t.Fatal(err)
		}
	}

	result, err := recovery.FromStores(t.Context(), b, []objects.Store{surviving})
	if err != nil || result.Position < r.Last() {
		t.Fatalf("position %d had a receipt, but the recovery is %+v, %v", r.Last(), result, err)
	}
	bringBack(t, r, b)

	// A transaction adds two to the counters, so the state and the nonces must tell of as many.
	operator := r.Dial(certs.Operator)
	var counted, sent uint64
	for g, key := range r.Counters {
		copied := operator.Hosts(entry.Group(g))[2] // it was not restored, but has copied a replica
		read, err := protocol.Read.Call(t.Context(), copied.Peer, &protocol.ReadRequest{At: result.Position, Keys: []entry.Key{key}})
		if err != nil {
			t.Fatal(err)
		}
		counted += read.Values[0].Big().Uint64()
	}
	for _, sender := range r.Senders() {
		reply, err := protocol.Sender.Call(t.Context(), operator.Relays()[0].Peer, &protocol.SenderRequest{Address: sender, At: result.Position})
		if err != nil {
			t.Fatal(err)
		}
		sent += reply.Nonce
	}
	if sent == 0 || counted != 2*sent {
		t.Errorf("the nonces add up to %d, and the counters to %d", sent, counted)
	}
}
