package backup

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/model/version1"
	"weft.dev/weft/internal/platform/format"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
)

// A checked file holds a zero, its version, and then a value in package gob's encoding.
// One of version 1 has only the value, which never begins with a zero.

func encodeVersioned(w io.Writer, value any) error {
	if _, err := w.Write([]byte{0, byte(compat.Written)}); err != nil {
		return err
	}
	return gob.NewEncoder(w).Encode(value)
}

// decodeVersioned takes a file's whole content, which has passed its checksum. So its errors are compat.ErrUnknown.
func decodeVersioned(content []byte, value any) error {
	if len(content) < 2 || content[0] != 0 {
		return compat.UnknownShape(decodeVersion1(gob.NewDecoder(bytes.NewReader(content)), value))
	}
	if err := compat.Backup.Check(compat.Version(content[1])); err != nil {
		return err
	}
	return compat.UnknownShape(gob.NewDecoder(bytes.NewReader(content[2:])).Decode(value))
}

// decodeVersion1 leaves zero the fields that it does not name.
func decodeVersion1(from *gob.Decoder, value any) (err error) {
	switch value := value.(type) {
	case *ledger.Ledger:
		var old version1.Ledger
		err = from.Decode(&old)
		*value = stored.LedgerFrom1(&old)
	case *SavedTeams:
		var old version1.SavedTeams
		err = from.Decode(&old)
		*value = SavedTeams{
			Time: old.Time, Log: old.Log, End: protocol.LogEnd{Term: old.End.Term, Index: old.End.Index},
			Export: stored.TeamsExportFrom1(old.Export), Passed: stored.TeamsExportFrom1(old.Passed),
		}
	default: // the hosts' groups, which are a map of strings to numbers
		err = from.Decode(value)
	}
	return err
}

// MarkVersion keeps older releases from the backup. It comes before the first write.
func (b *Backup) MarkVersion() error { return format.Claim(b.FS, b.Dir, compat.Backup) }

// MarkRules keeps the releases from the backup that don't know its log's rules. They would end that log, and then fail to restore it.
func (b *Backup) MarkRules(rules compat.Version) error {
	if marked, err := format.Of(b.FS, b.Dir); err != nil || marked >= rules {
		return err
	}
	return format.Mark(b.FS, b.Dir, rules)
}

// IsOfEarlierRelease reports whether that release could still use the backup.
func (b *Backup) IsOfEarlierRelease() bool {
	version, err := format.Of(b.FS, b.Dir)
	return err == nil && version < compat.Written
}

// CheckNoOlderNodes comes before a backup or a node's folder of an earlier release is converted, since there is no way back from that.
func CheckNoOlderNodes(ctx context.Context, net *peers.Network, nodes []cluster.Node) error {
	if older := node.FindOlder(ctx, net, nodes); len(older) > 0 {
		return fmt.Errorf("%s still runs an earlier release, which could not read what this one writes. Use that release's binary, "+
			"or finish the upgrade first: see docs/upgrades.md. Nothing was changed", older[0])
	}
	return ctx.Err()
}
