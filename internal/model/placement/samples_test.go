package placement_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
)

func TestSamplesHaveOneAddressOfEachGroupThatHostsAny(t *testing.T) {
	move := func(first, last common.Address, to entry.Group) entry.Placement {
		return entry.Placement{Range: entry.Range{First: first, Last: last}, Group: to, Since: 1}
	}
	zero, one, some := common.Address{}, common.Address{19: 1}, common.Address{7}
	for _, c := range []struct {
		moves []entry.Placement
		want  []entry.Group
	}{
		{nil, []entry.Group{0, 1, 2}},
		{[]entry.Placement{move(some, some, 5)}, []entry.Group{0, 1, 2, 5}},
		{[]entry.Placement{move(zero, some, 1)}, []entry.Group{0, 1, 2}},
		{[]entry.Placement{move(zero, common.MaxAddress, 4)}, []entry.Group{4}},
		{[]entry.Placement{move(one, common.MaxAddress, 4)}, []entry.Group{placement.ByHash(zero, 3), 4}},
	} {
		m := placement.New(3).With(c.moves...)
		var got []entry.Group
		for _, address := range m.Samples() {
			got = append(got, m.GroupOf(address))
		}
		if slices.Sort(got); !slices.Equal(got, c.want) {
			t.Errorf("after %v the samples are of groups %v, not %v", c.moves, got, c.want)
		}
	}
}
