// Package sample unpacks a small network that a release stored, and that was killed under load. Each release leaves one, and it must open for ever.
// The program in the folder make makes them.
package sample

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/ports"
)

// The names in network.zip.
const (
	NetworkFolder = "network" // as weft dev left it, without certificates and logs
	BackupFolder  = "backup"
	FactsFile     = "facts.json"
)

// Facts are what the release said of the network.
type Facts struct {
	// Probe takes a block's number. It logs, stores and returns BLOCKHASH of that number, and PREVRANDAO. It was moved to the other group.
	Probe common.Address
	// Counter takes a slot. It adds 1 to the count there, and fills the slot that lies so far behind it.
	Counter common.Address

	Key, RevokedKey string          // of the team "payments", which has deployed both contracts and paid for some of their state
	Teams           json.RawMessage // weft team list --json, after the kill
	Filter          string          // a filter that was being polled

	BackupBlock uint64        // the backup has every block up to this one
	LastBlock   uint64        // the last block that Answers cover. A few empty blocks follow it
	Saved       []common.Hash // the transactions that a gateway had called saved
	// Answers come from a copy of the killed network, which the release resumed. So they have the unsettled attempts' receipts too.
	Answers []Answer
}

// An Answer is a JSON-RPC call about the past, with its result.
type Answer struct {
	Block  uint64 // the last block that it depends on
	Method string
	Params []any
	Result json.RawMessage
}

// A Network is an unpacked copy.
type Network struct {
	Facts
	Dir, Backup string
	// NeedsTime says that the release's log waits for the operator to confirm the time, after so long a stop.
	NeedsTime bool
	// Rules are those that its log follows. They may be left out up to compat.Written, to which a log switches by itself.
	Rules compat.Version
}

// Unpack makes a copy of a network.zip in a folder of the test's. Its nodes get ports that no other network has.
func Unpack(t testing.TB, packed []byte) *Network {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	root := t.TempDir()
	n := &Network{Dir: filepath.Join(root, NetworkFolder), Backup: filepath.Join(root, BackupFolder)}
	files, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
	must(err)
	must(os.CopyFS(root, files))
	facts, err := os.ReadFile(filepath.Join(root, FactsFile))
	must(err)
	must(json.Unmarshal(facts, &n.Facts))

	// A recovery dials the nodes in the backup's cluster file, to make sure that they have stopped, and takes over the store that it names.
	var reserved ports.Reservation
	t.Cleanup(reserved.Release)
	for _, dir := range []string{n.Dir, n.Backup} {
		path := filepath.Join(dir, cluster.FileName)
		file, err := cluster.Load(path)
		must(err)
		for i := range file.Nodes {
			file.Nodes[i].Addr, file.Nodes[i].Ops, file.Nodes[i].RPC = "", "", ""
		}
		must(reserved.Assign(file.Nodes))
		if dir == n.Backup {
			file.History.Store = filepath.Join(n.Dir, "history")
		}
		must(file.Save(path))
		if _, err := os.Stat(path + ".spare"); err == nil {
			must(file.Save(path + ".spare"))
		}
	}
	return n
}
