package bench

import (
	"io"
	"strings"
	"testing"
)

func TestWhatASubscriberGetsWrongIsFound(t *testing.T) {
	a, b, c := sighting{position: 1, digest: 7}, sighting{position: 1, index: 1}, sighting{position: 3}
	strangers, altered, invented := sighting{position: 2}, sighting{position: 1, digest: 8}, sighting{position: 3, index: 1}
	for name, test := range map[string]struct {
		listener
		want string
	}{
		"all":                 {listener{heard: []sighting{a, b, strangers, c}}, ""},
		"closed early":        {listener{heard: []sighting{a}, closed: io.EOF}, ""},
		"a gap":               {listener{heard: []sighting{a, c}}, "missed"},
		"a gap before an end": {listener{heard: []sighting{b}, closed: io.EOF}, "missed"},
		"the last is lost":    {listener{heard: []sighting{a, b}}, "never got"},
		"a repeat":            {listener{heard: []sighting{a, a, b, c}}, "twice"},
		"out of order":        {listener{heard: []sighting{a, b, c, strangers}}, "out of order"},
		"altered":             {listener{heard: []sighting{altered, b, c}}, "does not have"},
		"invented":            {listener{heard: []sighting{a, b, c, invented}}, "does not have"},
	} {
		err := test.compare([]sighting{a, b, c}, map[uint64]bool{1: true, 3: true}, new(sample))
		if (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %v, want %q", name, err, test.want)
		}
	}
}
