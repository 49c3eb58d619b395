package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A blob file of the same name and size from another store gives sound values, but for the wrong keys.
func TestAnotherKeysValueIsDamage(t *testing.T) {
	for name, read := range map[string]func(*Store) error{
		"code": func(s *Store) error {
			hash := crypto.Keccak256Hash([]byte("one"))
			_ = s.db.Set(codeKey(hash), []byte("two"), pebble.NoSync)
			_, err := s.Code(hash)
			return err
		},
		"results": func(s *Store) error {
			pack, closer, err := s.db.Get(packKey(nil, 1))
			if err != nil {
				return err
			}
			_ = errors.Join(s.db.Set(packKey(nil, 2), pack, pebble.NoSync), closer.Close())
			_, err = s.Result(2)
			return err
		},
	} {
		s, err := Open(vfs.NewMem(), "state", Options{})
		if err != nil {
			t.Fatal(err)
		}
		for p := entry.Position(1); p <= 2; p++ {
			r := protocol.ResultOf(&entry.Entry{Place: entry.Place{Position: p}}, &entry.Outcome{Position: p}, 0)
			if err := errors.Join(s.Apply([]protocol.Result{r}, p), s.Sync()); err != nil {
				t.Fatal(err)
			}
		}
		if err := read(s); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: %v", name, err)
		}
		s.Close()
	}
}
