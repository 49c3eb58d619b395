package cache

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

func TestGuessesOutliveTheGrowthOfTheirTable(t *testing.T) {
	var table guessTable
	var tags []uint64
	random := rand.New(rand.NewPCG(1, 2))
	keptOf := func(first int) (kept int) {
		for i, tag := range tags[first:] {
			if g := table.find(tag); g != nil {
				if kept++; g.valueAt != entry.Position(first+i+1) {
					t.Fatalf("guess %d has the position %d", first+i+1, g.valueAt)
				}
			}
		}
		return kept
	}
	for len(tags) < 10*maxBuckets {
		before := table.buckets()
		tags = append(tags, random.Uint64()|1<<63)
		table.findOrAdd(tags[len(tags)-1]).valueAt = entry.Position(len(tags))
		if table.buckets() > min(before+1, maxBuckets) {
			t.Fatalf("the table grew from %d buckets to %d", before, table.buckets())
		}
		if len(tags)%1000 == 0 && table.buckets() < maxBuckets && keptOf(0) < len(tags)*9/10 {
			t.Fatalf("%d of %d are kept", keptOf(0), len(tags))
		}
	}
	if kept := keptOf(len(tags) - 1000); kept < 990 {
		t.Errorf("a full table has kept %d of the last 1000", kept)
	}
}

func TestAnUpdateDoesNotOverrideAWitnessForTheSamePosition(t *testing.T) {
	c, k := New(1, nil), &entry.Key{}
	tag := c.Tag(k)
	right, wrong := entry.Witness{Value: common.Hash{1}, AsOf: 5}, common.Hash{2}
	c.Learn(tag, wrong, 1)
	if c.Look(k, tag).Value != wrong {
		t.Error("a key without a witness did not take a guess")
	}
	c.Witness(k, tag, right)
	c.Learn(tag, wrong, right.AsOf)
	if c.Look(k, tag).Value != right.Value {
		t.Error("the update has replaced the witness's value")
	}
	c.Learn(tag, wrong, right.AsOf+1)
	if known := c.Look(k, tag); known.Value != wrong || known.Witness != right {
		t.Errorf("after a later update the value is %v, and the witness %v", known.Value, known.Witness)
	}
}

func TestTheCacheRemembersThatATransactionWasOrdered(t *testing.T) {
	c, k := New(1, nil), &entry.Key{Kind: entry.Logs}
	c.Hear((&entry.Update{Tag: c.Tag(k), Position: 5, News: entry.Ordered}).Append(nil))
	if known := c.Look(k, c.Tag(k)); known.Writer != 5 {
		t.Errorf("a gateway would take a copy of the transaction for a new one: %+v", known)
	}
}
