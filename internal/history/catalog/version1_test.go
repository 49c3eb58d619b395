package catalog_test

import (
	"strings"
	"testing"
)

func TestNothingIsReadFromAStoreInWhichVersion1FoundAWrongReceipt(t *testing.T) {
	const note = "damaged/receipt-150-8-0000000000000007"
	store := newStore(t)
	c := open(t, store)
	small.seal(t, c, 1, 10)
	must(t, store.Put(t.Context(), note, strings.NewReader(""), 0))
	if err := c.Refresh(t.Context(), true); err == nil || !strings.Contains(err.Error(), "position 150 differs") {
		t.Errorf("the listing gives %v", err)
	}
	must(t, store.Delete(t.Context(), note))
	must(t, c.Refresh(t.Context(), true))
}
