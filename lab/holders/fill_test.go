package main

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/lab/workload"
)

func TestAFilledStoreHasWhatTheLoadExpectsOfEverySender(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	const count = 70_000
	plan, err := workload.NewPlan(workload.Config{Workload: "hot-pool", Rate: 1000, Duration: time.Second, Senders: 100, Contracts: 100, Holders: count, Even: true})
	must(err)
	disk := vfs.NewMem()
	s, err := store.Open(disk, "state", store.Options{})
	must(err)
	must(s.Apply(nil, 0))
	must(fill(t.Context(), s, workload.NewHolders(plan.Seed, count), count, 5))
	must(s.Close())
	s, err = store.Open(disk, "state", store.Options{})
	must(err)
	defer s.Close()

	check := func(address common.Address, isHolder bool) {
		slot := workload.BalanceSlot(address)
		stored, err := s.Get(entry.Key{Address: plan.Tokens[0], Slot: slot}, 0)
		if expected := plan.Held.Slot(plan.Tokens[0], slot); err != nil || stored != expected || (stored != common.Hash{}) != isHolder {
			t.Fatalf("%v has %v, and the oracle expects %v: %v", address, stored, expected, err)
		}
	}
	nonces := map[common.Address]uint64{}
	stream := plan.Stream()
	for d := stream.Next(); d != nil; d = stream.Next() {
		from := d.From.Address
		if crypto.PubkeyToAddress(crypto.ToECDSAUnsafe(d.From.Key[:]).PublicKey) != from || d.Nonce != nonces[from] {
			t.Fatalf("%v sends with another's key, or with the wrong nonce %d", from, d.Nonce)
		}
		nonces[from]++
		check(from, true)
	}
	if check(plan.Pools[0].Address, false); len(nonces) < 5*plan.Senders {
		t.Errorf("only %d accounts have sent", len(nonces))
	}

	keys, weight := 0, uint64(0)
	for next := new(entry.Key); next != nil; {
		page, err := s.Scan(&protocol.ScanRequest{Start: *next})
		must(err)
		for i := range page.Keys {
			keys, weight = keys+1, weight+store.Weight(&page.Keys[i], &page.Values[i])
		}
		next = page.Next
	}
	if digest, err := s.Digest(0); err != nil || digest != weight || keys != count {
		t.Errorf("the store has %d keys that weigh %x, and the digest %x: %v", keys, weight, digest, err)
	}
}
