package txpool

import (
	"math/rand/v2"
	"testing"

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
		before := table.buckets
		tags = append(tags, random.Uint64()|1<<63)
		table.findOrAdd(tags[len(tags)-1]).valueAt = entry.Position(len(tags))
		if table.buckets > min(before+1, maxBuckets) {
			t.Fatalf("the table grew from %d buckets to %d", before, table.buckets)
		}
		if len(tags)%1000 == 0 && table.buckets < maxBuckets && keptOf(0) < len(tags)*9/10 {
			t.Fatalf("%d of %d are kept", keptOf(0), len(tags))
		}
	}
	if kept := keptOf(len(tags) - 1000); kept < 990 {
		t.Errorf("a full table has kept %d of the last 1000", kept)
	}
}
