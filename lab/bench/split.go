package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/lab/workload"
)

// SplitPoolOnly splits by the hot pool's contract, and not by its whole group.
const SplitPoolOnly = "pool-only"

// split tells the transactions that touch one group, or one contract, from the others.
type split struct {
	node     *endpoint
	group    int
	contract *common.Address // if set, only it counts
	groups   map[common.Address]int
	doubts   []doubt
}

// doubt is an address that a transaction touched, and whose group has yet to be asked for.
type doubt struct {
	touching *bool
	address  common.Address
}

func (b *bench) chooseSplit(ctx context.Context, plan *workload.Plan) (s *split, err error) {
	s = &split{node: b.node, groups: map[common.Address]int{}}
	if b.Split == SplitPoolOnly {
		s.contract = &plan.Pools[0].Address
		if !b.node.weft {
			return s, nil
		}
	} else if !b.node.weft {
		return nil, errors.New("only a Weft network has groups to split by")
	}
	landmarks := plan.Landmarks()
	landmarks[SplitPoolOnly] = landmarks["pool"]
	switch landmark, isLandmark := landmarks[b.Split]; {
	case isLandmark:
		s.group, err = s.node.groupOf(ctx, landmark)
	case b.Split == "cold":
		s.group, _, err = s.coldestAndBusiest(ctx, plan, b.oracle)
	case b.Split == "busiest":
		_, s.group, err = s.coldestAndBusiest(ctx, plan, b.oracle)
	default:
		if s.group, err = strconv.Atoi(b.Split); err != nil || s.group < 0 {
			err = fmt.Errorf("cannot split by %q: choose cold, busiest, a group's number, or one of %v", b.Split, slices.Sorted(maps.Keys(landmarks)))
		}
	}
	return s, err
}

// coldestAndBusiest tries the load's first transactions on the oracle. A group that none of them
// touches is not chosen: pausing it would show nothing.
func (s *split) coldestAndBusiest(ctx context.Context, plan *workload.Plan, oracle *verify.Oracle) (coldest, busiest int, err error) {
	var trees [][]common.Address
	for _, d := range take(plan.Stream().Next, 2000) {
		oracle.Call(d.Message(), verify.Block{}) // a revert has a call tree too
		trees = append(trees, slices.Clone(oracle.Touched()))
	}
	if err := s.lookUp(ctx, slices.Concat(trees...)); err != nil {
		return 0, 0, err
	}
	touches := map[int]int{}
	for _, tree := range trees {
		touched := map[int]bool{}
		for _, address := range tree {
			if group := s.groups[address]; !touched[group] {
				touched[group] = true
				touches[group]++
			}
		}
	}
	groups := slices.SortedFunc(maps.Keys(touches), func(a, b int) int { return cmp.Or(touches[a]-touches[b], a-b) })
	return groups[0], groups[len(groups)-1], nil
}

// lookUp learns the addresses' groups, many at a time.
func (s *split) lookUp(ctx context.Context, addresses []common.Address) error {
	slices.SortFunc(addresses, common.Address.Cmp)
	addresses = slices.Compact(addresses)
	groups := make([]int, len(addresses))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(256)
	for i, address := range addresses {
		asking.Go(func() (err error) {
			groups[i], err = s.node.groupOf(ctx, address)
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return fmt.Errorf("weft_groupOf: %w", err)
	}
	for i, address := range addresses {
		s.groups[address] = groups[i]
	}
	return nil
}

// classify notes on which side of the split, if there is one, a transaction falls. That is final after resolve.
func (s *split) classify(touching *bool, touched []common.Address) {
	if s == nil {
		return
	}
	for _, address := range touched {
		if s.contract != nil {
			*touching = *touching || address == *s.contract
		} else if group, known := s.groups[address]; known {
			*touching = *touching || group == s.group
		} else {
			s.doubts = append(s.doubts, doubt{touching, address})
		}
	}
}

func (s *split) resolve(ctx context.Context) error {
	if s == nil {
		return nil
	}
	var addresses []common.Address
	for _, d := range s.doubts {
		addresses = append(addresses, d.address)
	}
	if err := s.lookUp(ctx, addresses); err != nil {
		return err
	}
	for _, d := range s.doubts {
		*d.touching = *d.touching || s.groups[d.address] == s.group
	}
	s.doubts = s.doubts[:0]
	return nil
}

// spreadTouching marks the transactions that were due while their sender still waited for a touching one.
func spreadTouching(records []record) {
	for i := range records {
		if r := &records[i]; r.previous >= 0 {
			before := &records[r.previous]
			if !r.touching && before.touching && before.confirmedAt() > r.at {
				r.touching, r.inherited = true, true
			}
		}
	}
}
