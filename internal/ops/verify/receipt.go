package verify

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// Receipt is a transaction's outcome in 16 bytes, so that millions can be kept. Compare two with ==.
type Receipt struct {
	Digest  uint64 // of the created contract's address and the logs
	GasUsed uint32
	Logs    uint16
	OK      bool
}

// NewReceipt summarises an outcome. created is the address that a creation transaction aimed at,
// whether or not it succeeded, and zero for a call.
func NewReceipt(ok bool, gasUsed uint64, created common.Address, logs []*types.Log) Receipt {
	var digest xxhash.Digest
	digest.Reset()
	digest.Write(created[:])
	for _, log := range logs {
		var sizes [8]byte
		binary.BigEndian.PutUint64(sizes[:], uint64(len(log.Topics))<<32|uint64(len(log.Data)))
		digest.Write(sizes[:])
		digest.Write(log.Address[:])
		for i := range log.Topics {
			digest.Write(log.Topics[i][:])
		}
		digest.Write(log.Data)
	}
	return Receipt{Digest: digest.Sum64(), GasUsed: uint32(min(gasUsed, 1<<32-1)), Logs: uint16(len(logs)), OK: ok}
}

func (r Receipt) String() string {
	status := "reverted"
	if r.OK {
		status = "committed"
	}
	return fmt.Sprintf("%s, %d gas, %d logs, digest %016x", status, r.GasUsed, r.Logs, r.Digest)
}

// Mismatches counts the differences found and keeps the first few: later ones mostly follow from those.
type Mismatches struct {
	Count int      `json:"count"`
	First []string `json:"first,omitempty"`
}

// Addf notes one difference.
func (m *Mismatches) Addf(format string, args ...any) {
	if m.Count++; len(m.First) < 10 {
		m.First = append(m.First, fmt.Sprintf(format, args...))
	}
}

// Add notes the differences that another check found.
func (m *Mismatches) Add(other Mismatches) {
	m.Count, m.First = m.Count+other.Count, append(m.First, other.First...)
}

// Err is nil if no difference was found.
func (m *Mismatches) Err() error {
	if m.Count == 0 {
		return nil
	}
	return fmt.Errorf("%d mismatches, the first: %s", m.Count, m.First[0])
}
