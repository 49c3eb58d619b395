package logstore

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/model/stored"
)

// A blob file of the same name and size from another archive gives sound values, but for the wrong keys.
func TestAnotherKeysValueIsDamage(t *testing.T) {
	hash, first := crypto.Keccak256Hash([]byte("one")), era{Seq: 1, First: 1}
	otherEntry, _ := (&entry.Entry{Place: entry.Place{Position: 2}}).MarshalMsg(stored.Begin(nil))
	for name, c := range map[string]struct {
		key, value []byte
		read       func(*View)
	}{
		"code":  {lasting.table(code).bytes(hash[:]), []byte("two"), func(v *View) { v.Code(hash) }},
		"entry": {first.table(spared).position(1), otherEntry, func(v *View) { _, _ = v.Entry(1) }},
	} {
		var damage error
		a, err := Open(Options{FS: vfs.NewMem(), Dir: "log", Log: slog.Default(), Damaged: func(err error) { damage = err }})
		if err != nil {
			t.Fatal(err)
		}
		a.head.Seq, a.head.Position, a.layout.Spared = 1, 1, 1
		_ = a.db.Set(c.key, c.value, pebble.NoSync)
		if err := a.Read(func(v *View) error { c.read(v); return nil }); err == nil || damage == nil {
			t.Errorf("%s: the read gives %v, and the damage is %v", name, err, damage)
		}
		a.Close()
	}
}

// The inspection at a start reads only samples, so a running node may meet such a record too.
func TestAnEntryOfAnotherShapeIsReportedAndIsNoDamage(t *testing.T) {
	var damage, unknown error
	a, err := Open(Options{FS: vfs.NewMem(), Dir: "log", Log: slog.Default(), Damaged: func(err error) { damage = err }, Unknown: func(err error) { unknown = err }})
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	b := (&entry.Batch{Seq: 1, Block: 1, Last: 1, Entries: []*entry.Entry{{}}}).Pack()
	if err := a.Append([]*Batch{NewBatch(b, packing.Compress(nil, []byte("another shape")))}); err != nil {
		t.Fatal(err)
	}
	err = a.Read(func(v *View) error { _, _ = v.Entry(1); return nil })
	if !errors.Is(err, compat.ErrUnknown) || !errors.Is(unknown, compat.ErrUnknown) || damage != nil {
		t.Errorf("the read gives %v, the node is told %v, and the damage is %v", err, unknown, damage)
	}
}
