// Package memo keeps a small value in a machine's memory. By it a node tells a restart of its process from one of its machine, after which its disk may be old.
package memo

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"weft.dev/weft/internal/platform/note"
)

// A Memo is a small value that outlasts a node's process, but not its machine's power. No copy of a disk includes it.
// It may be lost at any time, and a nil one keeps nothing. But Load never gives a value that Save has replaced.
type Memo struct {
	file              *os.File
	dir, boot, mounts string
}

type memoContent struct {
	Dir    string // the node's folder. Once that is gone, any node with the same Mounts may delete the memo
	Boot   string
	Mounts string `json:",omitempty"` // the mount namespace in which Dir counts
	Value  any
}

// ProofSuffix ends the name of a second memo, which is for a proof, and which may be dropped without the first.
const ProofSuffix = "-proof"

// DropProof deletes the second memo of the node that has a Path, unless that node runs.
func DropProof(path string) {
	if path == "" {
		return
	}
	if m, err := Open(path+ProofSuffix, "."); err == nil {
		os.Remove(m.file.Name()) // it is this user's own
		m.Close()
	}
}

// Drop deletes both memos of the node that has a Path, as a restart of its machine would.
func Drop(path string) error {
	err := os.Remove(path)
	if os.Remove(path+ProofSuffix) == nil && errors.Is(err, os.ErrNotExist) {
		return nil // only a sequencer has the first
	}
	return err
}

func (m *Memo) read(content *memoContent) bool {
	data, _ := io.ReadAll(io.NewSectionReader(m.file, 0, math.MaxInt32)) // the checksum decides
	line, rest, _ := bytes.Cut(data, []byte("\n"))
	return bytes.HasPrefix(rest, note.Checksum(line)) && json.Unmarshal(line, content) == nil
}

// Load reports whether there was a value.
func (m *Memo) Load(value any) bool {
	content := memoContent{Value: value}
	return m != nil && m.read(&content) && content.Boot == m.boot
}

// LoadOwn is Load, but only for a value that was saved by a node with the same folder.
// Two copies of a network on one machine share their memos.
func (m *Memo) LoadOwn(value any) bool {
	content := memoContent{Value: value}
	return m != nil && m.read(&content) && content.Boot == m.boot && content.Dir == m.dir
}

// Save replaces the value, or else drops it. It waits for no disk. If it fails, the old value may be left.
func (m *Memo) Save(value any) error {
	if m == nil {
		return nil
	}
	line, err := json.Marshal(memoContent{m.dir, m.boot, m.mounts, value})
	if err == nil {
		err = overwrite(m.file, fmt.Appendf(nil, "%s\n%s", line, note.Checksum(line)))
	}
	if err != nil && m.file.Truncate(0) != nil {
		return errors.Join(errors.New("can't keep or drop the memo in this machine's memory"), err)
	}
	return nil
}

// Close leaves the memo for the next process.
func (m *Memo) Close() {
	if m != nil {
		m.file.Close() // nothing is buffered
	}
}
