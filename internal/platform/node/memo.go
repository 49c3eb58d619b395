package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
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

// OpenMemo returns the node's memo, or nil if the machine has no place for one.
func (e *Env) OpenMemo() *Memo { return e.openMemo("") }

// proofSuffix ends the name of a second memo, which is for a proof, and which may be dropped without the first.
const proofSuffix = "-proof"

// OpenProofMemo is OpenMemo for the second memo.
func (e *Env) OpenProofMemo() *Memo { return e.openMemo(proofSuffix) }

// DropProofMemo deletes the second memo of the node that has a MemoPath, unless that node runs.
func DropProofMemo(memoPath string) {
	if memoPath == "" {
		return
	}
	if m, err := openMemo(memoPath+proofSuffix, "."); err == nil {
		os.Remove(m.file.Name()) // it is this user's own
		m.Close()
	}
}

// DropMemos deletes both memos of the node that has a MemoPath, as a restart of its machine would.
func DropMemos(memoPath string) error {
	err := os.Remove(memoPath)
	if os.Remove(memoPath+proofSuffix) == nil && errors.Is(err, os.ErrNotExist) {
		return nil // only a sequencer has the first
	}
	return err
}

func (e *Env) openMemo(suffix string) *Memo {
	if e.memoPath == "" {
		return nil
	}
	m, err := openMemo(e.memoPath+suffix, e.Dir)
	if err != nil {
		e.Log.Warn("this node can keep nothing in its machine's memory, so it can't tell after a restart whether its disk is old", "err", err)
	}
	return m
}

func (m *Memo) read(content *memoContent) bool {
	data, _ := io.ReadAll(io.NewSectionReader(m.file, 0, math.MaxInt32)) // the checksum decides
	line, rest, _ := bytes.Cut(data, []byte("\n"))
	return bytes.HasPrefix(rest, checksum(line)) && json.Unmarshal(line, content) == nil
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
		_, err = m.file.WriteAt(fmt.Appendf(nil, "%s\n%s", line, checksum(line)), 0)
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
