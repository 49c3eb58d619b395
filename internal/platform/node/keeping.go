package node

import (
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/platform/note"
	"weft.dev/weft/internal/platform/ownership"
)

// This file gives a role what its node keeps: in its folder, beside its cluster file, and in its machine's memory.

func (e *Env) folder() ownership.Folder {
	return ownership.Folder{FS: e.FS, Dir: e.Dir, Log: e.Log, Self: e.Self, Cluster: e.Cluster, Genesis: e.genesisHash}
}

// genesisHash is worked out once, since a genesis may be large.
func (e *Env) genesisHash() string {
	e.hashGenesis.Do(func() { e.genesis = e.Cluster.GenesisHash() })
	return e.genesis
}

// logOfOldData returns the log that an earlier release's folder names outside its label, or 0.
func (e *Env) logOfOldData() uint64 {
	var reached protocol.Proof
	_ = e.LoadNote(proofFile, &reached) // keepProof reports a failure
	if reached.Log == 0 && e.logOfData != nil {
		return e.logOfData(e)
	}
	return reached.Log
}

// ClaimStore must come before a store is used. It refuses another's, and otherwise marks it as this node's. It makes the folder if need be.
func (e *Env) ClaimStore(store string) error {
	r, _ := e.Roster()
	return e.folder().ClaimStore(store, r.Log)
}

// MarkCopy is ownership.Folder's.
func (e *Env) MarkCopy(store, dir string) error { return e.folder().MarkCopy(store, dir) }

// HasOwnerMarks is ownership.Folder's.
func (e *Env) HasOwnerMarks(store string) bool { return e.folder().HasOwnerMarks(store) }

// HasLogMark is ownership.Folder's.
func (e *Env) HasLogMark(store string) bool { return e.folder().HasLogMark(store) }

// SaveNote is note.Save for a file of the node's folder.
func (e *Env) SaveNote(name string, value any) error { return note.Save(e.FS, e.Dir, name, value) }

// LoadNote is note.Load for such a file.
func (e *Env) LoadNote(name string, value any) error {
	return note.Load(e.FS, e.Dir, name, value, e.Log)
}

func (e *Env) home() ownership.Home {
	return ownership.Home{Dir: e.Home, Self: e.Self, Authority: e.authority, Log: e.Log}
}

// TakesToken is ownership.Home's.
func (e *Env) TakesToken(content []byte) bool { return e.home().TakesToken(content) }

// OpenMemo returns the node's memo, or nil if the machine has no place for one.
func (e *Env) OpenMemo() *memo.Memo { return e.openMemo("") }

// OpenProofMemo is OpenMemo for the second memo.
func (e *Env) OpenProofMemo() *memo.Memo { return e.openMemo(memo.ProofSuffix) }

func (e *Env) openMemo(suffix string) *memo.Memo {
	if e.memoPath == "" {
		return nil
	}
	m, err := memo.Open(e.memoPath+suffix, e.Dir)
	if err != nil {
		e.Log.Warn("this node can keep nothing in its machine's memory, so it can't tell after a restart whether its disk is old", "err", err)
	}
	return m
}
