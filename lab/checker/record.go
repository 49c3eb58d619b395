package checker

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/entry"
)

// A Time is in microseconds of Unix time, but follows the recorder's monotonic clock.
type Time int64

var began = time.Now()

// Now returns the present.
func Now() Time { return Time(began.UnixMicro()).Add(time.Since(began)) }

// Add returns the time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

func (t Time) String() string { return time.UnixMicro(int64(t)).Format("15:04:05.000") }

// A Record is what clients sent to a network and got back, with the faults of the time. It is all that Check needs.
// It covers some accounts and contracts that nobody else uses, from their first transaction on.
//
// In a file it is JSON: the Record on the first line, then one Call on each.
type Record struct {
	ChainID uint64 `json:"chainId"`
	Groups  int    `json:"groups"`
	// Placements are the log's, if contracts were moved.
	Placements []entry.Placement `json:"placements,omitempty"`
	// Retention is how long the network must keep old state, or zero if that outlasts the record.
	Retention time.Duration `json:"retentionNs,omitempty"`
	// Funded is what the record's accounts had been given before it began.
	Funded types.GenesisAlloc `json:"funded"`
	Faults []Fault            `json:"faults"`
	// Healed is when the faults were over. What is sent after that must finish. It is zero if the run was cut short.
	Healed Time    `json:"healed"`
	Calls  []*Call `json:"-"` // in the order in which they ended
}

// A Call is one JSON-RPC request, with its result or its error.
type Call struct {
	Gateway int               `json:"gateway"`
	Start   Time              `json:"start"`
	End     Time              `json:"end"`
	Method  string            `json:"method"`
	Params  []json.RawMessage `json:"params"`
	Result  json.RawMessage   `json:"result,omitempty"`
	Code    int               `json:"code,omitempty"` // 0 with an Error: no answer came
	Error   string            `json:"error,omitempty"`
}

// The error codes of a send.
const (
	codeRefused  = 5
	codeNonceGap = 6
	codeTryLater = -32005
)

// Refused reports whether a send was told that it will never execute.
func (c *Call) Refused() bool {
	return c.Code == codeRefused || c.Code == codeNonceGap || c.Code == codeTryLater
}

// Pruned reports whether the call was told that its answer is forgotten.
func (c *Call) Pruned() bool { return strings.Contains(c.Error, "pruned") }

// Found reports whether the call has a result other than null.
func (c *Call) Found() bool { return c.Error == "" && string(c.Result) != "null" }

func (c *Call) String() string {
	return fmt.Sprintf("%s%.180s to gateway %d from %v to %v", c.Method, c.Params, c.Gateway, c.Start, c.End)
}

// A Fault is something that was done to the network.
type Fault struct {
	What  string `json:"what"`
	Start Time   `json:"start"`
	End   Time   `json:"end"`
	// Forgot says that a node came back with less on its disk than it had synced.
	Forgot bool `json:"forgot,omitempty"`
	// Stall says that no quorum of sequencers could have known the whole log.
	Stall  bool    `json:"stall,omitempty"`
	Outage *Outage `json:"outage,omitempty"`
}

// NoGroup is the Group of an Outage that has left every group a host.
const NoGroup = -1

// An Outage is a fault that the network must bear: at most one group was down, and nothing else was wrong.
type Outage struct {
	Group int `json:"group"`
	// Gateways were struck themselves, so their clients may wait.
	Gateways []int `json:"gateways,omitempty"`
	// Judged ends the time in which calls that don't touch the group began early enough to finish without it.
	Judged Time `json:"judged"`
}

// Save writes the record to a file.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(file)
	lines := json.NewEncoder(buffer)
	err = lines.Encode(r)
	for i := 0; err == nil && i < len(r.Calls); i++ {
		err = lines.Encode(r.Calls[i])
	}
	return errors.Join(err, buffer.Flush(), file.Close())
}

// LoadRecord reads a file that Save wrote.
func LoadRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r, lines := new(Record), json.NewDecoder(file)
	for err = lines.Decode(r); err == nil && lines.More(); {
		call := new(Call)
		err, r.Calls = lines.Decode(call), append(r.Calls, call)
	}
	if err != nil {
		return nil, fmt.Errorf("%s, line %d: %w", path, len(r.Calls)+1, err)
	}
	return r, nil
}
