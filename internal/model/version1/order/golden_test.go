package order

import (
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/version1"
)

type memory map[common.Hash]uint64

func (m memory) Get(key common.Hash) uint64        { return m[key] }
func (m memory) Set(key common.Hash, value uint64) { m[key] = value }

// The golden files are the release's own: random records that reach every rule, a snapshot, and the hash of every hundredth batch.
func TestTheReleasesRecordsYieldItsBatches(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var log struct {
		Records       [][]byte
		Snapshot      []byte
		SnapshotAfter int // so many records
	}
	file, err := os.Open("golden/rules-1.log.gz")
	must(err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	must(err)
	must(gob.NewDecoder(unzipped).Decode(&log))
	text, err := os.ReadFile("golden/rules-1.txt")
	must(err)
	lines := strings.Split(string(text), "\n")

	genesis := Genesis{Groups: 5, Nonces: map[common.Address]uint64{{1, 0}: 7, {1, 1}: version1.ContractNonce}}
	restored, err := Restore(genesis.Groups, memory{}, log.Snapshot)
	must(err)
	for first, m := range map[int]*Machine{0: New(genesis, memory{}), log.SnapshotAfter: restored} {
		for _, record := range log.Records[first:] {
			proposal := new(version1.Proposal)
			_, err := proposal.UnmarshalMsg(record)
			must(err)
			if b := m.Apply(proposal); b.Seq%100 == 0 {
				got, want := fmt.Sprintf("batch %d, block %d, position %d: hash %016x,", b.Seq, b.Block, b.Last, b.Hash), lines[b.Seq/100-1]
				if !strings.HasPrefix(want, got) {
					t.Fatalf("from record %d: got %q, want %q", first, got, want)
				}
			}
		}
		if m.Head().Seq != 1200 {
			t.Errorf("from record %d: the log ends at batch %d", first, m.Head().Seq)
		}
	}
}
