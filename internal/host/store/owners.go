package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A storage slot or a balance that is not zero has an owner: the payer of the entry that filled it. The owner is credited when the
// key is cleared. Owners and credits are a function of the results, so every replica has the same, however it got those results.
//
// A key's owner is in the key's own record or, if it has none, is its contract's usual owner. So an overwrite costs nothing, and
// neither does a contract that one team pays for. Which owner is usual is up to each store: it changes no key's owner.

const (
	// maxCachedContracts comes to about 2 MB.
	maxCachedContracts = 1 << 16
	// An Apply reads the records of the keys that it clears so many at a time, if they are at least as many.
	ownersAtOnce = 16
)

// A contractOwners says how a contract's owners are stored. All balances count as the contract entry.Pooled.
// A contract without a record is as the zero value says.
type contractOwners struct {
	usual uint16 // never changes once the contract has a record
	mixed bool   // a key has had a record of its own
}

// A keyOwner is a key's record. Only a key that is not zero has one.
type keyOwner struct {
	owner    uint16
	recorded bool
}

// ownerRecords are changes to the records of owners and credits.
type ownerRecords struct {
	contracts map[common.Address]contractOwners
	keys      map[entry.Key]keyOwner
	credits   map[creditor]credit
}

// owners is guarded by Store.writing.
type owners struct {
	applying  ownerRecords // of the Apply under way, which may yet fail
	unspilled ownerRecords
	frozen    ownerRecords                      // of the spill under way, which reads them without the lock
	contracts map[common.Address]contractOwners // a cache, which has all of unspilled and frozen
	fetched   map[entry.Key]keyOwner            // what the database had as the Apply under way began

	credits    map[creditor]credit // all
	lastCredit entry.Position      // the highest in credits
}

func newOwnerRecords() ownerRecords {
	return ownerRecords{map[common.Address]contractOwners{}, map[entry.Key]keyOwner{}, map[creditor]credit{}}
}

func newOwners() owners {
	return owners{applying: newOwnerRecords(), unspilled: newOwnerRecords(), frozen: newOwnerRecords(), contracts: map[common.Address]contractOwners{}, credits: map[creditor]credit{}}
}

// empty also gives back the memory of a large change.
func (r *ownerRecords) empty() {
	if len(r.contracts)+len(r.keys)+len(r.credits) > keptWrites {
		*r = newOwnerRecords()
	}
	clear(r.contracts)
	clear(r.keys)
	clear(r.credits)
}

// fetchOwners reads ahead the records that trackOwners will need for these results. Each may be on the disk, and one by one they would hold up a busy store.
// A spill may end meanwhile, but it changes only records that ownerOf finds in frozen first.
func (s *Store) fetchOwners(results []protocol.Result) error {
	var keys []entry.Key
	for i := range results {
		changes := Effects(&results[i])
		for j := range changes {
			if c := &changes[j]; c.After == zero && c.Before != zero && c.Key.IsClearable() && s.owners.contracts[c.Key.Contract()].mixed {
				if _, changed := s.owners.changed(&c.Key); !changed {
					keys = append(keys, c.Key)
				}
			}
		}
	}
	if len(keys) < ownersAtOnce {
		return nil
	}
	found := make([]keyOwner, len(keys))
	var readers errgroup.Group
	for first := range ownersAtOnce {
		readers.Go(func() (err error) {
			for i := first; i < len(keys) && err == nil; i += ownersAtOnce {
				found[i], err = s.storedKeyOwner(&keys[i])
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	s.owners.fetched = make(map[entry.Key]keyOwner, len(keys))
	for i, key := range keys {
		s.owners.fetched[key] = found[i]
	}
	return nil
}

// changed returns a key's record if the database may lack its last change.
func (o *owners) changed(key *entry.Key) (record keyOwner, found bool) {
	for _, records := range [...]*ownerRecords{&o.applying, &o.unspilled, &o.frozen} {
		if record, found = records.keys[*key]; found {
			break
		}
	}
	return record, found
}

// trackOwners notes in s.owners.applying what a result fills and clears. Its Moved must have their Before.
func (s *Store) trackOwners(r *protocol.Result) error {
	if r.Record.Position == 0 {
		s.expectAnonymous(r.Outcome.Changes)
	}
	if r.Outcome.Verdict != entry.Void {
		for i := range r.Outcome.Changes {
			if err := s.trackChange(&r.Outcome.Changes[i], r); err != nil {
				return err
			}
		}
	}
	for i := range r.Moved {
		if err := s.trackMoved(&r.Moved[i], entry.OwnerAt(r.Owners, i)); err != nil {
			return err
		}
	}
	return nil
}

// expectAnonymous gives the genesis's keys records of their own, so that later traffic without teams needs none.
func (s *Store) expectAnonymous(genesis []entry.Change) {
	contracts := s.owners.applying.contracts
	contracts[entry.Pooled] = contractOwners{usual: entry.AnonymousPayer}
	for i := range genesis {
		if key := &genesis[i].Key; key.IsClearable() {
			contracts[key.Contract()] = contractOwners{usual: entry.AnonymousPayer}
		}
	}
}

func (s *Store) trackChange(c *entry.Change, r *protocol.Result) error {
	existed, exists := c.Before != zero, c.After != zero
	if existed == exists || !c.Key.IsClearable() {
		return nil
	}
	if exists {
		return s.giveOwner(&c.Key, r.Payer)
	}
	owner, err := s.takeOwner(&c.Key)
	if who, isCredited := creditorOf(&c.Key, owner, r); isCredited && err == nil {
		s.owners.credit(who, r.Record.Position)
	}
	return err
}

// creditorOf returns who is credited when a result clears a key. Nobody is if the entry is of rules 1, and its settlement has been credited.
func creditorOf(key *entry.Key, owner uint16, r *protocol.Result) (_ creditor, isCredited bool) {
	if owner != entry.NoPayer {
		return creditor{team: owner}, true
	}
	return creditor{contract: key.Contract()}, r.Payer != entry.NoPayer
}

// trackMoved follows a key that the group does not host. Credits are the host's to count.
func (s *Store) trackMoved(c *entry.Change, owner uint16) error {
	existed, exists := c.Before != zero, c.After != zero
	switch {
	case !c.Key.IsClearable(), !existed && !exists:
		return nil
	case !existed:
		return s.giveOwner(&c.Key, owner)
	case exists && owner == entry.UnknownOwner:
		return nil
	}
	known, err := s.takeOwner(&c.Key)
	if err != nil || !exists {
		return err
	}
	if known != entry.UnknownOwner { // the key may have been filled again since the page of the copy was read
		owner = known
	}
	return s.giveOwner(&c.Key, owner)
}

// giveOwner is for a key that has no record.
func (s *Store) giveOwner(key *entry.Key, owner uint16) error {
	address, applying := key.Contract(), &s.owners.applying
	contract, found, err := s.contractOwners(address)
	if err == nil && !found {
		contract.usual, err = s.chooseUsual(address, owner)
		applying.contracts[address] = contract
	}
	if err != nil || owner == contract.usual {
		return err
	}
	if !contract.mixed {
		applying.contracts[address] = contractOwners{contract.usual, true}
	}
	applying.keys[*key] = keyOwner{owner, true}
	return nil
}

// chooseUsual returns the usual owner of a contract that has no record yet. Any keys that it has were stored under rules 1, and must stay nobody's.
func (s *Store) chooseUsual(address common.Address, first uint16) (usual uint16, err error) {
	if address == entry.Pooled {
		return entry.NoPayer, nil
	}
	if usual = first; first == entry.UnknownOwner {
		usual = entry.AnonymousPayer
	}
	from, to := entry.Key{Address: address}, entry.Key{Address: address, Kind: entry.Storage + 1}
	err = s.iterate(newestKey(nil, &from), newestKey(nil, &to), func(it *pebble.Iterator) error {
		if it.First() {
			usual = entry.NoPayer
		}
		return nil
	})
	return usual, err
}

// takeOwner returns a key's owner, and removes its record.
func (s *Store) takeOwner(key *entry.Key) (uint16, error) {
	record, err := s.ownerOf(key)
	if record.recorded {
		s.owners.applying.keys[*key] = keyOwner{}
	}
	return record.owner, err
}

// Owners returns the present owner of each key. That of a key which is zero means nothing.
func (s *Store) Owners(keys []entry.Key) ([]uint16, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	owners := make([]uint16, len(keys))
	for i := range keys {
		s.writing.Lock() // for one key at a time, since it may have to be read from the disk
		record, err := s.ownerOf(&keys[i])
		s.writing.Unlock()
		if err != nil {
			return nil, err
		}
		owners[i] = record.owner
	}
	return owners, nil
}

// ownerOf returns a key's record, or else one that is not recorded, and has the usual owner.
func (s *Store) ownerOf(key *entry.Key) (keyOwner, error) {
	contract, _, err := s.contractOwners(key.Contract())
	if err != nil || !contract.mixed {
		return keyOwner{owner: contract.usual}, err
	}
	record, found := s.owners.changed(key)
	if !found {
		record, found = s.owners.fetched[*key]
	}
	if !found {
		record, err = s.storedKeyOwner(key)
	}
	if err != nil || !record.recorded {
		return keyOwner{owner: contract.usual}, err
	}
	return record, nil
}

func (s *Store) contractOwners(address common.Address) (contract contractOwners, found bool, err error) {
	if contract, found = s.owners.applying.contracts[address]; found {
		return contract, true, nil
	}
	if contract, found = s.owners.contracts[address]; found {
		return contract, true, nil
	}
	if contract, found, err = s.storedContractOwners(address); found && err == nil {
		s.owners.contracts[address] = contract
	}
	return contract, found, err
}

func (s *Store) storedContractOwners(address common.Address) (contract contractOwners, found bool, err error) {
	found, err = s.lookup(contractOwnersKey(address), func(b []byte) error {
		if len(b) != 3 {
			return errMalformed
		}
		contract = contractOwners{binary.BigEndian.Uint16(b), b[2] != 0}
		return nil
	})
	return contract, found, err
}

func (s *Store) storedKeyOwner(key *entry.Key) (record keyOwner, err error) {
	record.recorded, err = s.lookup(ownerKey(make([]byte, 0, 1+maxKeyBytes), key), func(b []byte) error {
		if len(b) != 2 {
			return errMalformed
		}
		record.owner = binary.BigEndian.Uint16(b)
		return nil
	})
	return record, err
}

// storedOwners returns the owner that each key has in the database. That of a key which is zero there means nothing.
func (s *Store) storedOwners(keys []entry.Key) ([]uint16, error) {
	owners, contracts := make([]uint16, len(keys)), map[common.Address]contractOwners{}
	for i := range keys {
		if !keys[i].IsClearable() {
			continue
		}
		var record keyOwner
		var err error
		contract, known := contracts[keys[i].Contract()]
		if !known {
			contract, _, err = s.storedContractOwners(keys[i].Contract())
			contracts[keys[i].Contract()] = contract
		}
		if err == nil && contract.mixed {
			record, err = s.storedKeyOwner(&keys[i])
		}
		if err != nil {
			return nil, err
		}
		if owners[i] = contract.usual; record.recorded {
			owners[i] = record.owner
		}
	}
	return owners, nil
}

// absorb takes over what an Apply has changed, once that can't fail.
func (o *owners) absorb() (bytes int) {
	maps.Copy(o.contracts, o.applying.contracts)
	maps.Copy(o.unspilled.contracts, o.applying.contracts)
	maps.Copy(o.unspilled.keys, o.applying.keys)
	for who, total := range o.applying.credits {
		o.credits[who], o.unspilled.credits[who] = total, total
		o.lastCredit = max(o.lastCredit, total.position)
	}
	return (len(o.applying.keys) + len(o.applying.contracts)) * writeBytes / 2
}

// freeze hands the unspilled records to a spill.
func (o *owners) freeze() *ownerRecords {
	o.frozen, o.unspilled = o.unspilled, o.frozen
	return &o.frozen
}

// dropFrozen follows freeze, once the database has the records.
func (o *owners) dropFrozen() {
	if o.frozen.empty(); len(o.contracts) > maxCachedContracts {
		o.contracts = maps.Clone(o.unspilled.contracts)
	}
}

func (r *ownerRecords) putCredits(to records) {
	for key, total := range byKey(r.credits, creditor.key) {
		put(to, key, total.encode())
	}
}

func (r *ownerRecords) putKeys(to records) {
	var value [2]byte
	for key, record := range byKey(r.keys, func(k entry.Key) []byte { return ownerKey(make([]byte, 0, 1+maxKeyBytes), &k) }) {
		if record.recorded {
			put(to, key, binary.BigEndian.AppendUint16(value[:0], record.owner))
		} else {
			_ = to.Delete(key, nil) // as in put
		}
	}
}

func (r *ownerRecords) putContracts(to records) {
	var value [3]byte
	for key, contract := range byKey(r.contracts, contractOwnersKey) {
		binary.BigEndian.PutUint16(value[:], contract.usual)
		if value[2] = 0; contract.mixed {
			value[2] = 1
		}
		put(to, key, value[:])
	}
}

// byKey gives a map's values with their keys in the database, in the order of those.
func byKey[K comparable, V any](m map[K]V, keyOf func(K) []byte) iter.Seq2[[]byte, V] {
	type record struct {
		key   []byte
		value V
	}
	sorted := make([]record, 0, len(m))
	for k, v := range m {
		sorted = append(sorted, record{keyOf(k), v})
	}
	slices.SortFunc(sorted, func(a, b record) int { return bytes.Compare(a.key, b.key) })
	return func(yield func([]byte, V) bool) {
		for i := 0; i < len(sorted) && yield(sorted[i].key, sorted[i].value); i++ {
		}
	}
}

// LastOwner returns the highest number of a team that owns a key or has credits, in a store that has just been opened.
func (s *Store) LastOwner() (last uint16, err error) {
	if err := s.enter(); err != nil {
		return 0, err
	}
	defer s.leave()
	for who := range s.owners.credits {
		last = max(last, who.team)
	}
	for _, space := range []byte{ownerSpace, usualSpace} {
		err = errors.Join(err, s.iterate([]byte{space}, []byte{space + 1}, func(it *pebble.Iterator) error {
			for ok := it.First(); ok; ok = it.Next() {
				if len(it.Value()) < 2 {
					return errMalformed
				}
				if owner := binary.BigEndian.Uint16(it.Value()); owner != entry.UnknownOwner {
					last = max(last, owner)
				}
			}
			return nil
		}))
	}
	return last, err
}
