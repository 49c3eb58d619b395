package catalog_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/upgrade/release1"
	"weft.dev/weft/lab/upgrade/release2"
	"weft.dev/weft/lab/upgrade/release3"
	"weft.dev/weft/lab/upgrade/release4"
	"weft.dev/weft/lab/upgrade/sample"
)

// activity follows a search to its end, or to its first error.
func activity(ctx context.Context, c *catalog.Catalog, search protocol.FindActivityRequest) (positions []entry.Position, _ error) {
	for !search.IsDone() {
		page, err := c.Linked().Activity(ctx, &search, asSealed)
		if err != nil {
			return positions, err
		}
		for _, s := range page.Transactions {
			positions = append(positions, s.Place.Position)
		}
		search.Pass(page.Through)
	}
	return positions, nil
}

func allRecords(t *testing.T, c *catalog.Catalog) (records []*segment.Record) {
	must(t, c.EachIn(t.Context(), 1, c.End().Last, func(r *segment.Record) bool { records = append(records, r); return true }))
	return records
}

// expectActivity compares every kind of search for some addresses with a scan of the records, and returns how much each relation found.
func expectActivity(t *testing.T, c *catalog.Catalog, records []*segment.Record, limit int, addresses ...common.Address) (found [3]int) {
	t.Helper()
	for relation := range protocol.Relation(len(found)) {
		var want []entry.Position
		for _, r := range records {
			if slices.ContainsFunc(addresses, func(a common.Address) bool { return r.Has(relation, a) }) {
				want = append(want, r.Entry.Position)
			}
		}
		search := protocol.FindActivityRequest{Addresses: addresses, Relation: relation, First: records[0].Entry.Position, Last: records[len(records)-1].Entry.Position, Limit: limit}
		for _, search.NewestFirst = range []bool{false, true} {
			if got, err := activity(t.Context(), c, search); err != nil || !slices.Equal(got, want) {
				t.Fatalf("%+v found %v, %v; want %v", search, got, err, want)
			}
			slices.Reverse(want)
		}
		found[relation] = len(want)
	}
	return found
}

func sealedLog(t *testing.T, l log, segments uint64) (objects.Store, *catalog.Catalog) {
	store := objects.Folder(vfs.NewMem(), "history")
	must(t, store.Create(t.Context()))
	c := open(t, store)
	for i := range segments {
		l.seal(t, c, 2*i+1, 2*i+2)
	}
	return store, c
}

// The busiest contract's postings fill several pages of an index.
func TestASearchByAddressFindsWhatAScanFinds(t *testing.T) {
	_, c := sealedLog(t, log{perBlock: 300, contracts: 2, senders: 40}, 6)
	mergeAll(t, c)
	all := allRecords(t, c)
	for _, records := range [][]*segment.Record{all, all[599:2401], all[7:8]} {
		for _, limit := range []int{7, 1000} {
			expectActivity(t, c, records, limit, contract(0))
			expectActivity(t, c, records, limit, account(3), account(4))
			expectActivity(t, c, records, limit, account(41))
		}
	}
	if found := expectActivity(t, c, all, 1, account(5)); found[protocol.Touches] == 0 || found[protocol.MovesTokens] <= found[protocol.Touches] {
		t.Errorf("an account that sends and receives has %v", found)
	}
}

func TestASearchByAddressGoesUpToAGapAndThenFails(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		store, c := sealedLog(t, log{perBlock: 10, contracts: 1, senders: 1}, 5)
		if isMerged {
			mergeAll(t, c)
		}
		must(t, store.Delete(t.Context(), c.Segments(2)[0].Name()))
		search := protocol.FindActivityRequest{Addresses: []common.Address{contract(0)}, Last: 99, NewestFirst: true, Limit: 25}
		if found, err := activity(t.Context(), open(t, store), search); len(found) != 59 || rpc.CodeOf(err) != rpc.Pruned {
			t.Errorf("with positions 21 to 40 gone, it found %v, %v", found, err)
		}
	}
}

func TestEachReleasesTransactionsAreFoundByAddress(t *testing.T) {
	t.Run("1", func(t *testing.T) { findByAddress(t, release1.Unpack(t)) })
	t.Run("2", func(t *testing.T) { findByAddress(t, release2.Unpack(t)) })
	t.Run("3", func(t *testing.T) { findByAddress(t, release3.Unpack(t)) })
	t.Run("4", func(t *testing.T) { findByAddress(t, release4.Unpack(t)) })
}

func findByAddress(t *testing.T, stored *sample.Network) {
	folder := filepath.Join(stored.Dir, "history")
	store := objects.Folder(vfs.Default, folder)
	c, reader := open(t, store), open(t, store)
	records := allRecords(t, c)
	search := protocol.FindActivityRequest{Addresses: []common.Address{stored.Counter}, Last: c.End().Last, Limit: 25}
	check := func() {
		addresses := map[common.Address]bool{}
		for _, r := range records {
			for _, claim := range r.Entry.Claims {
				addresses[claim.Address], addresses[r.Entry.Sender] = true, true
			}
		}
		for address := range addresses {
			expectActivity(t, reader, records, 25, address)
		}
		if found := expectActivity(t, reader, records, 25, stored.Counter); found[protocol.Touches] < 2 || found[protocol.MayCreate] != 1 {
			t.Fatalf("a contract that emits no log has %v", found)
		}
	}
	expectActivity(t, reader, records, 25, stored.Counter) // by reading every record
	indexAddresses(t, c)
	check()

	listed, err := store.List(t.Context(), segment.Addresses, "")
	if must(t, err); len(listed) >= len(c.Segments(0)) {
		t.Errorf("the %d indexes were not merged", len(listed))
	}
	for _, object := range listed {
		must(t, os.WriteFile(filepath.Join(folder, object.Name), make([]byte, object.Bytes), 0o600))
	}
	reader = open(t, store)
	failures := 0
	for ; failures <= len(listed); failures++ { // each read finds one damaged index
		if _, err := activity(t.Context(), reader, search); err == nil {
			break
		}
		for more := true; more; {
			more, _ = reader.IndexAddresses(t.Context(), 0) // a merge may meet damage too
		}
	}
	if failures == 0 || len(reader.Damaged()) > 0 {
		t.Errorf("damaged indexes of addresses failed %d searches, and hold pruning back: %v", failures, reader.Damaged())
	}
	indexAddresses(t, reader)
	check()
}

// Bug 613. The fourth release has sealed this segment. Its second record is a payment that lacked funds.
func TestAFailedPaymentThatTheFourthReleaseSealedIsFoundByItsRecipient(t *testing.T) {
	folder := t.TempDir()
	must(t, os.CopyFS(folder, os.DirFS("testdata/unfunded-4")))
	store := objects.Folder(vfs.Default, folder)
	must(t, store.Create(t.Context()))
	must(t, store.Put(t.Context(), "addresses/of-version-4", strings.NewReader("x"), 1))
	c := open(t, store)
	expect := func(when string) {
		search := protocol.FindActivityRequest{Addresses: []common.Address{{0xfa}}, Last: c.End().Last, Limit: 25}
		if found, err := activity(t.Context(), c, search); err != nil || !slices.Equal(found, []entry.Position{2}) {
			t.Errorf("%s it found %v, %v", when, found, err)
		}
	}
	count := func(directory string) int {
		listed, err := store.List(t.Context(), directory, "")
		must(t, err)
		return len(listed)
	}
	expect("before any index is made")
	indexAddresses(t, c)
	if expect("with the index"); count("addresses-5") != 1 || count("addresses") != 1 {
		t.Errorf("under rules 4 there are %d new indexes, and %d old", count("addresses-5"), count("addresses"))
	}

	log{perBlock: 3, contracts: 1, senders: 1}.seal(t, c, 2, 2)
	indexAddresses(t, c)
	if expect("after the switch"); count("addresses-5") != 1 || count("addresses") != 0 {
		t.Errorf("after the switch there are %d new indexes, and %d old", count("addresses-5"), count("addresses"))
	}
}

func indexAddresses(t *testing.T, c *catalog.Catalog) {
	for more := true; more; {
		var err error
		more, err = c.IndexAddresses(t.Context(), 0)
		must(t, err)
	}
}

func asSealed(_ context.Context, r *segment.Record) (*entry.Outcome, error) { return r.Receipt(), nil }
