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

	"weft.dev/weft/internal/verify"
	"weft.dev/weft/internal/workload"
)

// SplitPoolOnly splits by the hot pool's contract, and not by its whole group.
const SplitPoolOnly = "pool-only"

// split tells the transactions that touch one group, or one contract, from the others.
type split struct {
	node     *endpoint
	group    int
	contract *common.Address // if set, only it counts
	groups   map[common.Address]int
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
	switch b.Split {
	case "pool", SplitPoolOnly:
		s.group, err = s.groupOf(ctx, plan.Pools[0].Address)
	case "token":
		s.group, err = s.groupOf(ctx, plan.Tokens[0])
	case "fee":
		s.group, err = s.groupOf(ctx, plan.Fees[0])
	case "cold":
		s.group, _, err = s.coldestAndBusiest(ctx, plan, b.oracle)
	case "busiest":
		_, s.group, err = s.coldestAndBusiest(ctx, plan, b.oracle)
	default:
		if s.group, err = strconv.Atoi(b.Split); err != nil || s.group < 0 {
			err = fmt.Errorf("cannot split by %q: choose cold, busiest, token, fee, pool, %s or a group's number", b.Split, SplitPoolOnly)
		}
	}
	return s, err
}

// coldestAndBusiest tries the load's first transactions on the oracle. A group that none of them
// touches is not chosen: pausing it would show nothing.
func (s *split) coldestAndBusiest(ctx context.Context, plan *workload.Plan, oracle *verify.Oracle) (coldest, busiest int, err error) {
	touches := map[int]int{}
	for _, d := range take(plan.Stream().Next, 2000) {
		oracle.Call(d.Message(), verify.Block{}) // a revert has a call tree too
		touched := map[int]bool{}
		for _, address := range oracle.Touched() {
			group, err := s.groupOf(ctx, address)
			if err != nil {
				return 0, 0, err
			}
			if !touched[group] {
				touched[group] = true
				touches[group]++
			}
		}
	}
	groups := slices.SortedFunc(maps.Keys(touches), func(a, b int) int { return cmp.Or(touches[a]-touches[b], a-b) })
	return groups[0], groups[len(groups)-1], nil
}

func (s *split) groupOf(ctx context.Context, address common.Address) (int, error) {
	group, known := s.groups[address]
	if !known {
		var err error
		if group, err = s.node.groupOf(ctx, address); err != nil {
			return 0, fmt.Errorf("weft_groupOf: %w", err)
		}
		s.groups[address] = group
	}
	return group, nil
}

func (s *split) touches(ctx context.Context, addresses []common.Address) (bool, error) {
	if s.contract != nil {
		return slices.Contains(addresses, *s.contract), nil
	}
	for _, address := range addresses {
		if group, err := s.groupOf(ctx, address); err != nil || group == s.group {
			return true, err
		}
	}
	return false, nil
}

// spreadTouching marks the transactions that were due while their sender still waited for a touching one.
func spreadTouching(records []record) {
	for i := range records {
		if r := &records[i]; r.previous >= 0 {
			before := &records[r.previous]
			r.touching = r.touching || before.touching && before.confirmedAt() > r.at
		}
	}
}
