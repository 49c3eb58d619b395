package bench

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/lab/bench/pipe"
)

// Answer is what is kept of a receipt.
type Answer struct {
	verify.Receipt
	// Position orders transactions. For a node that gives none it is made of the block and the index in it.
	Position    uint64
	Block, Time uint32
}

const indexBits = 32 // in a position that is made up

var errNoReceipt = errors.New("no receipt")

// ParseReceipt reads the JSON receipt of the transaction with the given hash.
func ParseReceipt(text []byte, hash common.Hash) (Answer, error) {
	answer, _, err := parseReceiptWithLogs(text, hash)
	return answer, err
}

func parseReceiptWithLogs(text []byte, hash common.Hash) (Answer, []*types.Log, error) {
	if string(text) == "null" {
		return Answer{}, nil, errNoReceipt
	}
	var (
		a                  Answer
		d                  hexDecoder
		status, gas, index uint64
		ofHash             common.Hash
		created            common.Address
		logs               []*types.Log
	)
	for name, value := range pipe.Fields(text) {
		switch string(name) {
		case "transactionHash":
			d.fill(ofHash[:], value)
		case "status":
			status = d.number(value)
		case "gasUsed":
			gas = d.number(value)
		case "position":
			a.Position = d.number(value)
		case "blockNumber":
			a.Block = uint32(d.number(value))
		case "blockTimestamp":
			a.Time = uint32(d.number(value))
		case "transactionIndex":
			index = d.number(value)
		case "contractAddress":
			if value[0] == '"' {
				d.fill(created[:], value)
			}
		case "logs":
			for item := range pipe.Items(value) {
				logs = append(logs, d.log(item))
			}
		}
	}
	if d.err != nil || ofHash != hash {
		return Answer{}, nil, fmt.Errorf("not a receipt of %v: %.200s", hash, text)
	}
	a.Position = cmp.Or(a.Position, uint64(a.Block)<<indexBits|index)
	a.Receipt = verify.NewReceipt(status == 1, gas, created, logs)
	return a, logs, nil
}

// hexDecoder decodes JSON values, and keeps its first error.
type hexDecoder struct{ err error }

func digits(value []byte) []byte { return bytes.TrimPrefix(pipe.Unquote(value), []byte("0x")) }

func (d *hexDecoder) number(value []byte) uint64 {
	base := 16
	if value[0] != '"' {
		base = 10
	}
	n, err := strconv.ParseUint(string(digits(value)), base, 64)
	d.err = cmp.Or(d.err, err)
	return n
}

func (d *hexDecoder) fill(into, value []byte) {
	err := hex.ErrLength
	if value = digits(value); len(value) == 2*len(into) {
		_, err = hex.Decode(into, value)
	}
	d.err = cmp.Or(d.err, err)
}

func (d *hexDecoder) log(text []byte) *types.Log {
	log := &types.Log{Topics: make([]common.Hash, 0, 4)}
	for name, value := range pipe.Fields(text) {
		switch string(name) {
		case "address":
			d.fill(log.Address[:], value)
		case "topics":
			for topic := range pipe.Items(value) {
				log.Topics = append(log.Topics, common.Hash{})
				d.fill(log.Topics[len(log.Topics)-1][:], topic)
			}
		case "data":
			log.Data = make([]byte, len(digits(value))/2)
			d.fill(log.Data, value)
		case "logIndex":
			log.Index = uint(d.number(value))
		}
	}
	return log
}
