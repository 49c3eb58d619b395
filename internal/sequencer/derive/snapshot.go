package derive

import (
	"encoding/binary"
	"errors"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/sequencer/table"
)

// EncodeSnapshot joins the table's files, the machine, the roster, where that begins, and the version of all this.
func EncodeSnapshot(files table.Files, machine []byte, roster *protocol.Roster) []byte {
	machine = append(files.Append(nil), machine...)
	data, _ := roster.MarshalMsg(stored.Begin(machine)) // it was decoded from the same form
	return append(binary.BigEndian.AppendUint64(data, uint64(len(machine))), byte(compat.Written))
}

// SnapshotParts are what EncodeSnapshot joins. They have been joined in the same way in every version.
type SnapshotParts struct {
	Version         compat.Version
	Files           table.Files
	Machine, Roster []byte
}

// SplitSnapshot takes data that is not empty.
func SplitSnapshot(data []byte) (parts SnapshotParts, err error) {
	parts.Version = compat.Version(data[len(data)-1])
	if err := compat.SequencerSnapshot.Check(parts.Version); err != nil {
		return parts, err
	}
	end := len(data) - 9
	if end < 0 || binary.BigEndian.Uint64(data[end:]) > uint64(end) {
		return parts, compat.UnknownShape(errors.New("the snapshot has no roster"))
	}
	split := binary.BigEndian.Uint64(data[end:])
	parts.Roster = data[split:end]
	parts.Files, parts.Machine, err = table.CutFiles(data[:split])
	return parts, err
}
