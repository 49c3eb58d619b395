package evm

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
)

// A world is the state of one run, as the EVM sees it (statedb.go). Each key is
// fetched on first use into accesses, whose After is its current value. A
// journal undoes the changes of reverted frames; the accesses themselves stay.
type world struct {
	verifies bool // see Machine.Verified

	state State
	hooks *tracing.Hooks

	sender      common.Address
	senderNonce uint64
	firstNonce  uint64 // the message's
	signed      bool
	// buyingGas is set while go-ethereum checks that the sender can pay for its gas.
	buyingGas  bool
	hasEmitter bool // in the block of the run

	accesses []Access
	spare    []Access // for the next result
	accounts table[common.Address, account]
	slots    table[slotKey, slot]
	logs     []entry.Log
	refund   uint64
	codes    codeCount

	journal   []undo
	snapshots []snapshot
	reverts   int
}

// A ref is an index into accesses, plus one. Zero means not fetched yet.
type ref int32

type account struct {
	balance, nonce, code ref
	flags                flags
	bytecode             []byte // behind the Code key, if that is not zero and has been asked for
}

type flags uint8

const (
	warm flags = 1 << iota
	created
	destructed
)

type slotKey struct {
	slot    common.Hash
	address common.Address
}

type slot struct {
	value     ref
	warm      bool
	transient common.Hash
}

type undo struct {
	kind  undoKind
	flags flags
	index int32
	value common.Hash
}

type undoKind uint8

const (
	undoAccess undoKind = iota
	undoFlags
	undoWarmSlot
	undoTransient
)

type snapshot struct {
	journal, logs int
	refund        uint64
}

// abort is the panic that unwinds the EVM, whose state interface can't fail.
type abort struct{}

func (w *world) reset(msg *Message, state State, hooks *tracing.Hooks) {
	w.state, w.hooks = state, hooks
	w.sender, w.senderNonce, w.signed, w.buyingGas = msg.From, msg.Nonce, !msg.Call, false
	w.firstNonce, w.reverts = msg.Nonce, 0
	w.accounts.reset()
	w.slots.reset()
	w.accesses, w.journal, w.snapshots = emptied(w.accesses), emptied(w.journal), emptied(w.snapshots)
	w.logs, w.refund, w.codes, w.verifies = emptied(w.logs), 0, codeCount{}, false
}

func (w *world) findAccount(a common.Address) int32 {
	return w.accounts.find(a, binary.LittleEndian.Uint32(a[16:]))
}

func (w *world) findSlot(a *common.Address, key *common.Hash) int32 {
	return w.slots.find(slotKey{*key, *a}, binary.LittleEndian.Uint32(a[16:])^binary.LittleEndian.Uint32(key[28:]))
}

// account is valid until the next one is added.
func (w *world) account(a common.Address) *account {
	i := w.findAccount(a)
	return &w.accounts.rows[i]
}

// slot is valid until the next one is added.
func (w *world) slot(a *common.Address, key *common.Hash) *slot {
	i := w.findSlot(a, key)
	return &w.slots.rows[i]
}

// fetch returns the access that r refers to, and asks State if there is none yet.
func (w *world) fetch(r *ref, address common.Address, kind entry.Kind, slot common.Hash) *Access {
	if *r == 0 {
		key := entry.Key{Address: address, Kind: kind, Slot: slot}
		value, ok := w.state.Get(key)
		if !ok {
			panic(abort{})
		}
		w.accesses = append(w.accesses, Access{Key: key, Before: value, After: value})
		*r = ref(len(w.accesses))
		if kind == entry.Code && value != (common.Hash{}) {
			w.codes.add(w.accesses)
		}
	}
	return &w.accesses[*r-1]
}

// store changes a key that has been fetched.
func (w *world) store(r ref, value common.Hash) {
	access := &w.accesses[r-1]
	w.journal = append(w.journal, undo{kind: undoAccess, index: int32(r - 1), value: access.After})
	access.After = value
}

func (w *world) balance(a common.Address) *uint256.Int {
	access := w.fetch(&w.account(a).balance, a, entry.Balance, common.Hash{})
	return new(uint256.Int).SetBytes32(access.After[:])
}

// codeHash is zero for an account without code.
func (w *world) codeHash(a common.Address, row *account) common.Hash {
	if row.code == 0 && (w.signed && a == w.sender || isPrecompile(a)) {
		return common.Hash{}
	}
	if row.code == 0 && w.isEmitter(a) {
		return entry.EmitterCodeHash
	}
	return w.fetch(&row.code, a, entry.Code, common.Hash{}).After
}

// isEmitter reports whether the rules define a's code, which is then no input of the run.
func (w *world) isEmitter(a common.Address) bool { return a == entry.Emitter && w.hasEmitter }

// hasLocalNonce reports whether a is the sender, and not a contract that a call impersonates.
// Such a contract needs its nonce only once it runs, by when its code has been fetched.
func (w *world) hasLocalNonce(a common.Address) bool {
	if a != w.sender {
		return false
	}
	code := w.account(a).code
	return code == 0 || w.accesses[code-1].After == common.Hash{}
}

// admit marks that the sender has sent, and reports whether it has the message's value.
// It precedes every snapshot, so no revert undoes it.
func (w *world) admit(msg *Message) bool {
	if msg.Nonce == 0 && !msg.Call {
		w.fetch(&w.account(w.sender).nonce, w.sender, entry.Nonce, common.Hash{}).After = common.Hash{31: 1}
	}
	return msg.Value.IsZero() || !w.balance(msg.From).Lt(&msg.Value)
}

func (w *world) has(a common.Address, f flags) bool { return w.account(a).flags&f != 0 }

func (w *world) mark(a common.Address, f flags) {
	i := w.findAccount(a)
	if row := &w.accounts.rows[i]; row.flags&f == 0 {
		w.journal = append(w.journal, undo{kind: undoFlags, index: i, flags: row.flags})
		row.flags |= f
	}
}

func (w *world) warmSlot(i int32) (wasCold bool) {
	if wasCold = !w.slots.rows[i].warm; wasCold {
		w.journal = append(w.journal, undo{kind: undoWarmSlot, index: i})
		w.slots.rows[i].warm = true
	}
	return wasCold
}

func (w *world) Snapshot() int {
	w.snapshots = append(w.snapshots, snapshot{len(w.journal), len(w.logs), w.refund})
	return len(w.snapshots) - 1
}

func (w *world) RevertToSnapshot(id int) {
	w.reverts++
	s := w.snapshots[id]
	for _, u := range slices.Backward(w.journal[s.journal:]) {
		switch u.kind {
		case undoAccess:
			w.accesses[u.index].After = u.value
		case undoFlags:
			w.accounts.rows[u.index].flags = u.flags
		case undoWarmSlot:
			w.slots.rows[u.index].warm = false
		case undoTransient:
			w.slots.rows[u.index].transient = u.value
		}
	}
	w.snapshots, w.journal, w.logs, w.refund = w.snapshots[:id], w.journal[:s.journal], w.logs[:s.logs], s.refund
}

// revertAll undoes the whole run, but for what admit has marked.
func (w *world) revertAll() {
	w.snapshots = append(w.snapshots[:0], snapshot{})
	w.RevertToSnapshot(0)
}

// finish erases the contracts that destroyed themselves, and copies the run's effects to r.
func (w *world) finish(r *Result) {
	anyDestructed := false
	var deployed map[common.Hash]bool
	for i := range w.accounts.rows {
		switch row := &w.accounts.rows[i]; {
		case row.flags&destructed != 0:
			anyDestructed = true
		case row.flags&created != 0:
			if hash := w.codeHash(w.accounts.keys[i], row); hash != (common.Hash{}) && !deployed[hash] {
				if deployed == nil {
					deployed = map[common.Hash]bool{}
				}
				deployed[hash] = true
				r.Code = append(r.Code, row.bytecode)
			}
		}
	}
	// Only a contract made in this run can go (EIP-6780), so all its keys are here.
	for i := 0; anyDestructed && i < len(w.accesses); i++ {
		if access := &w.accesses[i]; w.has(access.Key.Address, destructed) {
			access.After = common.Hash{}
		}
	}
	r.Accesses, r.FailedFrames = w.copyAccesses(), w.reverts
	r.Logs = append([]entry.Log(nil), w.logs...)
}

func (w *world) copyAccesses() (accesses []Access) {
	if len(w.accesses) > 0 {
		accesses, w.spare = append(w.spare, w.accesses...), nil
	}
	return accesses
}
