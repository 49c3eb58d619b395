package evm

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
)

// A world is the state of one run, as the EVM sees it (statedb.go). Each key is
// fetched on first use into accesses, whose After is its current value. A
// journal undoes the changes of reverted frames; the accesses themselves stay.
type world struct {
	precompiles vm.PrecompiledContracts
	verified    []byte // see Machine.Verified

	state State
	hooks *tracing.Hooks
	// asking means that state has been called, and has not returned.
	asking bool
	// otherAnswers are those of state that are not in accesses: code, and a refusal.
	otherAnswers []placedAnswer

	sender      common.Address
	senderNonce uint64
	firstNonce  uint64 // the message's
	lacksCode   bool   // the sender is known to have had none before the run
	// authorized lists the authorizations that have been applied, if there is a tracer.
	authorized []entry.Authorization
	// forbidden is set while go-ethereum checks whether a creation's address is free. See keepsNonce.
	forbidden *common.Address
	// buyingGas is set while go-ethereum checks that the sender can pay for its gas.
	buyingGas  bool
	hasEmitter bool // in the block of the run

	accesses              []Access
	spare                 []Access  // for the next result
	accounts              []account // by their numbers in accountKeys
	slots                 []slot    // by their numbers in slotKeys
	accountKeys, slotKeys table
	refund                uint64
	codes                 codeCount

	logs      []entry.Log // which may point into these two
	logTopics []common.Hash
	logData   []byte

	journal   []undo
	snapshots []snapshot
	reverts   int

	callsSender bool
	walletCalls []common.Address
}

// A ref is an index into accesses, plus one. Zero means not fetched yet.
type ref int32

type account struct {
	address              common.Address
	balance, nonce, code ref
	flags                flags
	bytecode             []byte // behind the Code key, if that is not zero and has been asked for
}

type flags uint8

const (
	warm flags = 1 << iota
	created
	destructed
	precompiled
)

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
	w.state, w.hooks, w.authorized = state, hooks, nil
	w.sender, w.senderNonce, w.firstNonce, w.buyingGas = msg.From, msg.Nonce, msg.Nonce, false
	w.lacksCode, w.forbidden, w.reverts = !msg.Call && !msg.Delegations.SenderHasDelegated(), nil, 0
	w.callsSender, w.walletCalls = msg.To != nil && *msg.To == msg.From, nil
	w.accountKeys.reset()
	w.slotKeys.reset()
	w.accounts, w.slots, w.otherAnswers, w.asking = emptied(w.accounts), emptied(w.slots), emptied(w.otherAnswers), false
	if w.logTopics, w.logData = emptied(w.logTopics), w.logData[:0]; cap(w.logData) > 32*maxKeptRows {
		w.logData = nil
	}
	w.accesses, w.journal, w.snapshots = emptied(w.accesses), emptied(w.journal), emptied(w.snapshots)
	w.logs, w.refund, w.codes, w.verified = emptied(w.logs), 0, codeCount{}, nil
}

// findAccountOf returns the number of the account whose address is in the low bits of a word.
func (w *world) findAccountOf(word *uint256.Int) int32 {
	address := uint256.Int{word[0], word[1], uint64(uint32(word[2]))}
	i, isNew := w.accountKeys.find(&address, 0)
	if !isNew {
		return i
	}
	row := extend(&w.accounts)
	*row = account{}
	address.WriteToArray20((*[20]byte)(&row.address))
	if address.IsZero() { // the coinbase
		row.flags = warm
	} else if address.IsUint64() && isPrecompile(row.address) {
		row.flags = warm | precompiled
	}
	return i
}

func (w *world) findSlotOf(account int32, key *uint256.Int) int32 {
	i, isNew := w.slotKeys.find(key, account)
	if isNew {
		*extend(&w.slots) = slot{}
	}
	return i
}

func (w *world) findAccount(a common.Address) int32 {
	return w.findAccountOf(new(uint256.Int).SetBytes20(a[:]))
}

func (w *world) findSlot(a *common.Address, key *common.Hash) int32 {
	return w.findSlotOf(w.findAccount(*a), new(uint256.Int).SetBytes32(key[:]))
}

// account is valid until the next one is added.
func (w *world) account(a common.Address) *account {
	i := w.findAccount(a)
	return &w.accounts[i]
}

// slot is valid until the next one is added.
func (w *world) slot(a *common.Address, key *common.Hash) *slot {
	i := w.findSlot(a, key)
	return &w.slots[i]
}

// fetch returns the access of an account's balance, nonce or code that r refers to, and asks State if there is none yet.
func (w *world) fetch(r *ref, address common.Address, kind entry.Kind) *Access {
	if *r == 0 {
		*r = w.ask(&entry.Key{Address: address, Kind: kind})
		if kind == entry.Code && entry.IsCodeHash(w.accesses[*r-1].Before) {
			w.codes.add(w.accesses)
		}
	}
	return &w.accesses[*r-1]
}

// fetchSlot is fetch for a slot.
func (w *world) fetchSlot(i int32) *Access {
	row := &w.slots[i]
	if row.value == 0 {
		found := &w.slotKeys.keys[i]
		key := entry.Key{Kind: entry.Storage}
		key.Address = w.accounts[found.owner].address
		found.word.PutUint256(key.Slot[:])
		row.value = w.ask(&key)
	}
	return &w.accesses[row.value-1]
}

func (w *world) ask(key *entry.Key) ref {
	w.asking = true
	value, ok := w.state.Get(*key)
	if w.asking = false; !ok {
		w.otherAnswers = append(w.otherAnswers, placedAnswer{answer{question: question{key: *key}}, len(w.accesses)})
		panic(abort{})
	}
	access := extend(&w.accesses)
	access.Key, access.Before, access.After = *key, value, value
	return ref(len(w.accesses))
}

// isZero is several times quicker than a comparison, which calls the runtime.
func isZero(h *common.Hash) bool {
	return binary.LittleEndian.Uint64(h[:])|binary.LittleEndian.Uint64(h[8:])|binary.LittleEndian.Uint64(h[16:])|binary.LittleEndian.Uint64(h[24:]) == 0
}

// change returns the value of a key that has been fetched, for the caller to overwrite.
func (w *world) change(r ref) *common.Hash {
	value, u := &w.accesses[r-1].After, extend(&w.journal)
	u.kind, u.index, u.value = undoAccess, int32(r-1), *value
	return value
}

func (w *world) balance(a common.Address) *uint256.Int {
	access := w.fetch(&w.account(a).balance, a, entry.Balance)
	return new(uint256.Int).SetBytes32(access.After[:])
}

// codeHash is nil for an account without code, and a pointer for one that has delegated. It is valid until the next access.
func (w *world) codeHash(row *account) *common.Hash {
	switch {
	case row.code != 0:
	case row.flags&precompiled != 0 || w.lacksCode && entry.SameAddress(&row.address, &w.sender):
		return nil
	case w.isEmitter(&row.address):
		return &entry.EmitterCodeHash
	default:
		w.fetch(&row.code, row.address, entry.Code)
	}
	if hash := &w.accesses[row.code-1].After; !isZero(hash) {
		return hash
	}
	return nil
}

// code returns an account's code and codeHash.
func (w *world) code(row *account) ([]byte, *common.Hash) {
	hash := w.codeHash(row)
	switch {
	case hash == nil:
		return nil, nil
	case row.bytecode != nil:
	case w.isEmitter(&row.address):
		row.bytecode = entry.EmitterCode
	case entry.IsPointer(*hash):
		row.bytecode = entry.PointerCode(*hash)
	default:
		given := extend(&w.otherAnswers)
		given.question, given.after = question{entry.Key{Address: row.address, Slot: *hash}, true}, len(w.accesses)
		w.asking = true
		given.code, given.ok = w.state.Code(row.address, *hash)
		if w.asking = false; !given.ok {
			panic(abort{})
		}
		if row.bytecode = given.code; given.code == nil {
			row.bytecode = []byte{} // so as not to ask again
		}
	}
	return row.bytecode, hash
}

// isEmitter reports whether the rules define a's code, which is then no input of the run.
func (w *world) isEmitter(a *common.Address) bool {
	return entry.SameAddress(a, &entry.Emitter) && w.hasEmitter
}

// hasLocalNonce reports whether a is the sender, and not a contract that a call impersonates.
// Such a contract needs its nonce only once it runs, by when its code has been fetched.
func (w *world) hasLocalNonce(a common.Address) bool {
	if a != w.sender {
		return false
	}
	code := w.account(a).code
	return code == 0 || !entry.IsCodeHash(w.accesses[code-1].After)
}

// admit marks that the sender has sent, and reports whether it has the message's value.
// It precedes every snapshot, so no revert undoes it.
func (w *world) admit(msg *Message) bool {
	w.noteSent(msg)
	return msg.Value.IsZero() || !w.balance(msg.From).Lt(&msg.Value)
}

func (w *world) noteSent(msg *Message) {
	if msg.Nonce == 0 && !msg.Call {
		w.fetch(&w.account(w.sender).nonce, w.sender, entry.Nonce).After = common.Hash{31: 1}
	}
}

func (w *world) has(a common.Address, f flags) bool { return w.account(a).flags&f != 0 }

func (w *world) mark(a common.Address, f flags) { w.markRow(w.findAccount(a), f) }

func (w *world) markRow(i int32, f flags) (isNew bool) {
	row := &w.accounts[i]
	if isNew = row.flags&f == 0; isNew {
		u := extend(&w.journal)
		u.kind, u.index, u.flags = undoFlags, i, row.flags
		row.flags |= f
	}
	return isNew
}

func (w *world) warmSlot(i int32) (wasCold bool) {
	if wasCold = !w.slots[i].warm; wasCold {
		u := extend(&w.journal)
		u.kind, u.index, w.slots[i].warm = undoWarmSlot, i, true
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
			w.accounts[u.index].flags = u.flags
		case undoWarmSlot:
			w.slots[u.index].warm = false
		case undoTransient:
			w.slots[u.index].transient = u.value
		}
	}
	w.snapshots, w.journal, w.logs, w.refund = w.snapshots[:id], w.journal[:s.journal], w.logs[:s.logs], s.refund
}

// revertAll undoes the whole run, but for what admit and authorize have done.
func (w *world) revertAll() {
	w.snapshots = append(w.snapshots[:0], snapshot{})
	w.RevertToSnapshot(0)
}

// finish erases the contracts that destroyed themselves, and copies the run's effects to r.
func (w *world) finish(r *Result) {
	anyDestructed := false
	var deployed map[common.Hash]bool
	for i := range w.accounts {
		switch row := &w.accounts[i]; {
		case row.flags&destructed != 0:
			anyDestructed = true
		case row.flags&created != 0:
			if hash := w.codeHash(row); hash != nil && !deployed[*hash] {
				if deployed == nil {
					deployed = map[common.Hash]bool{}
				}
				deployed[*hash] = true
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
	r.Accesses, r.Logs, r.FailedFrames = w.copyAccesses(), w.copyLogs(), w.reverts
	r.WalletCalls = w.walletCalls
}

// MostWalletCalls bounds Result.WalletCalls.
const MostWalletCalls = 16

// Calls implements compiled.World.
func (w *world) Calls(from, to *uint256.Int) {
	if w.callsSender {
		w.noteCall(from.Bytes20(), to.Bytes20())
	}
}

func (w *world) noteCall(from, to common.Address) {
	isWallets := w.callsSender && from == w.sender && to != from
	if isWallets && len(w.walletCalls) <= MostWalletCalls && !slices.Contains(w.walletCalls, to) {
		w.walletCalls = append(w.walletCalls, to)
	}
}

// copyLogs makes three allocations, however many logs there are.
func (w *world) copyLogs() []entry.Log {
	logs, topicCount, dataBytes := append([]entry.Log(nil), w.logs...), 0, 0
	for i := range logs {
		topicCount, dataBytes = topicCount+len(logs[i].Topics), dataBytes+len(logs[i].Data)
	}
	topics, data := make([]common.Hash, topicCount), make([]byte, dataBytes)
	for i := range logs {
		log := &logs[i]
		n, size := copy(topics, log.Topics), copy(data, log.Data)
		log.Topics, topics = topics[:n:n], topics[n:]
		if log.Data, data = data[:size:size], data[size:]; size == 0 {
			log.Data = nil
		}
	}
	return logs
}

func (w *world) copyAccesses() (accesses []Access) {
	if len(w.accesses) > 0 {
		accesses, w.spare = append(w.spare, w.accesses...), nil
	}
	return accesses
}
