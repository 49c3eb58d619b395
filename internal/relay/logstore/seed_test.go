package logstore_test

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/relay/logstore"
)

func TestARecoveryKeepsTheImportedNonceOfASenderWithOnlyAVoidAttempt(t *testing.T) {
	sender := common.Address{1}
	l := ledger.New(&cluster.File{Groups: 1})
	l.Add(&entry.Entry{Place: entry.Place{Position: 1, Rules: compat.Written}, Attempt: entry.Attempt{Sender: sender, Nonce: 40}}, entry.Void)
	l.Head.Seq, l.Head.Block, l.Head.Position = 1, 1, 1
	imported := genesis.Listed(&cluster.File{Genesis: map[common.Address]cluster.Account{sender: {Nonce: 40}}})
	options := logstore.Options{FS: vfs.NewMem(), Dir: "relay", Genesis: imported, Log: slog.New(slog.DiscardHandler), Damaged: func(err error) { t.Error(err) }}
	a, err := logstore.Open(options)
	must(t, err)
	must(t, a.Seed(l))
	_, err = a.Flush(t.Context())
	must(t, err)
	must(t, a.Close())

	a, err = logstore.Open(options)
	must(t, err)
	defer a.Close()
	must(t, a.Read(func(v *logstore.View) error {
		reply, err := v.Sender(sender, 1)
		if err == nil && (reply.Nonce != 40 || reply.Pending != 41) {
			t.Errorf("the sender has %+v", reply)
		}
		return err
	}))
}
