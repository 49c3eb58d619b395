package submit

import (
	"testing"

	"weft.dev/weft/internal/entry"
)

func TestDigestsAllowWhatTheClaimsDo(t *testing.T) {
	allowed := digests(claiming("AbCd"))
	for needed, want := range map[string]bool{
		"": true, "dCbA": true, "ac": true,
		"B": false, "AD": false, "e": false, "AbCdE": false,
	} {
		if got := within(allowed, claiming(needed)); got != want {
			t.Errorf("%q within AbCd: %v", needed, got)
		}
	}
	for what, change := range map[string]func(*entry.Claim){
		"slot": func(c *entry.Claim) { c.Slot[31]++ },
		"kind": func(c *entry.Claim) { c.Kind++ },
	} {
		other := claiming("a")
		if change(&other[0]); within(allowed, other) {
			t.Errorf("a claim allows another %s of its address", what)
		}
	}
}
