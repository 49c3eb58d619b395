package cache

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

func TestOneOddValueDoesNotChangeASitesGuess(t *testing.T) {
	const site = 7
	c, usual, odd := New(1, nil), common.Hash{}, common.Hash{1}
	train := func(value common.Hash, times int) common.Hash {
		for range times {
			c.Train(site, value)
		}
		return c.Guess(&entry.Key{Kind: entry.Storage}, &Known{}, site)
	}
	train(usual, 100)
	if train(odd, 1) != usual {
		t.Error("one value has replaced a hundred")
	}
	if train(odd, 20) != odd {
		t.Error("twenty in a row have changed nothing")
	}
}
