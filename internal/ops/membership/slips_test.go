//go:build slow

package membership

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/ports"
)

func TestAListedNodeIsNoHeir(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 2})
	o.refused(o.Replace(o.ctx, "host-0-0", cluster.Node{Name: "host-0-1"}, "", false), "would only remove host-0-0")
}

func TestOneMachinesLauncherIsNoDevNetworks(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1})
	dir := t.TempDir()
	path := o.copyFiles(dir)
	file := o.savedFile() // the launcher needs a node of its own to run
	var ports ports.Reservation
	defer ports.Release()
	relay := []cluster.Node{{Name: "relay-0", Role: cluster.Relay}}
	o.must(ports.Assign(relay))
	relay[0].Addr = strings.Replace(relay[0].Addr, "127.0.0.1", "localhost", 1)
	file.Nodes = append(file.Nodes, relay...)
	o.must(errors.Join(file.Save(filepath.Join(dir, "up.json")), certs.Make(certs.Beside(path), file.Nodes)))
	launcher, err := launch.Lock(launch.Config{Binary: o.binary, ClusterFile: filepath.Join(dir, "up.json"), Dir: dir, Machine: "localhost"})
	o.must(err)
	defer launcher.Stop()
	_, err = launcher.Start()
	o.must(err)

	e, err := Open(o.ctx, path, t.Output())
	o.must(err)
	defer e.Close()
	o.must(e.Add(o.ctx, []cluster.Node{{Name: "relay-1", Role: cluster.Relay}}, "127.0.0.2", false))
	_, err = os.Stat(filepath.Join(dir, "machines/127.0.0.2", cluster.FileName))
	o.must(err)
}

// copyFiles returns the path of a copy of the cluster file, with the certificates beside it.
func (o *operator) copyFiles(dir string) string {
	path := filepath.Join(dir, cluster.FileName)
	o.must(errors.Join(o.savedFile().Save(path), os.CopyFS(certs.Beside(path), os.DirFS(certs.Beside(o.path)))))
	return path
}

func TestAnOperatorsFileNeedsNoSequencerThatIsLeft(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1})
	old := o.copyFiles(t.TempDir())
	o.replace("sequencer-0", "sequencer-1")
	e, err := Open(o.ctx, old, t.Output())
	o.must(err)
	defer e.Close()
	_, err = e.File.Node("sequencer-1")
	o.must(err)
}

func TestAListedNodeIsNoHeirAfterAnotherChange(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Gateways: 3, Groups: 1, Replicas: 1})
	o.must(o.Remove(o.ctx, "gateway-2", true))
	o.refused(o.Replace(o.ctx, "gateway-1", cluster.Node{Name: "gateway-0"}, "", true), "would only remove gateway-1")
}

func TestAReplacementThatWasInterruptedMayBeRepeated(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1})
	ctx, interrupt := context.WithCancel(o.ctx)
	o.out = onWords{"Added", interrupt}
	if o.Replace(ctx, "gateway-0", cluster.Node{Name: "gateway-1"}, "", false) == nil {
		t.Fatal("it was not interrupted")
	}
	o.must(o.Replace(o.ctx, "gateway-0", cluster.Node{Name: "gateway-1"}, "", false))
}

// onWords is an output that acts when some words are written.
type onWords struct {
	words string
	act   func()
}

func (w onWords) Write(text []byte) (int, error) {
	if strings.Contains(string(text), w.words) {
		w.act()
	}
	return len(text), nil
}
