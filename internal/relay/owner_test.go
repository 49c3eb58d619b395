package relay_test

import (
	"archive/zip"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/ownership"
	"weft.dev/weft/internal/platform/snapshot"
	"weft.dev/weft/internal/relay"
)

// The network that owns it may still run the release that wrote it.
func TestAnotherLogsArchiveIsRefusedBeforeItIsConverted(t *testing.T) {
	if clocktest.Run(t, TestAnotherLogsArchiveIsRefusedBeforeItIsConverted) {
		return
	}
	env, dir := startOnOldArchive(t)
	files := func() []string {
		names, err := env.FS.List(dir)
		if err != nil {
			t.Fatal(err)
		}
		return slices.Sorted(slices.Values(names))
	}
	before := files()

	if err := relay.CheckOwner(t.Context(), env, slices.Values[[]uint64](nil)); !errors.Is(err, ownership.ErrNotOwn) {
		t.Fatalf("the archive is not refused: %v", err)
	}
	if after := files(); !slices.Equal(after, before) {
		t.Errorf("its files were %v, and are now %v", before, after)
	}
}

// A large archive takes minutes, in which an operator must be able to tell that the node does not hang.
func TestANodeSaysHowFarItHasConvertedItsArchive(t *testing.T) {
	if clocktest.Run(t, TestANodeSaysHowFarItHasConvertedItsArchive) {
		return
	}
	env, _ := startOnOldArchive(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	embedded, err := relay.Embed(ctx, env)
	if err != nil {
		t.Fatal(err)
	}
	if why := env.NotReady(); !strings.Contains(why, "converts an earlier release's archive: at batch") {
		t.Errorf("the last that it said is %q", why)
	}
	stop()
	_ = embedded.Wait() // the context's error
}

// startOnOldArchive returns a node that runs nothing yet, and the folder in which it has the second release's archive of another log.
func startOnOldArchive(t *testing.T) (*node.Env, string) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	packed, err := zip.OpenReader("../../lab/upgrade/release2/network.zip")
	must(err)
	defer packed.Close()
	r := newRig(t, 600)
	r.log.Tenure = 5
	r.grow(10, 1)
	env := r.Start(r.standalone, func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	dir := env.FS.PathJoin(env.Dir, ownership.RelayStore)
	must(env.FS.MkdirAll(dir, 0o755))
	for _, f := range packed.File {
		name, _ := strings.CutPrefix(f.Name, "network/nodes/relay-0/relay/")
		if name == f.Name || name == "" {
			continue
		}
		content, err := f.Open()
		must(err)
		must(snapshot.WriteFile(env.FS, env.FS.PathJoin(dir, name), func(w io.Writer) error { _, err := io.Copy(w, content); return err }))
	}
	return env, dir
}
