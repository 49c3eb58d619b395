package main

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

var emitter = common.HexToAddress("0x2d431eC0C6B20dE41dCccfF5055a425f9F42b10C")

// A stretch is a range of positions, and the blocks whose opening logs go with it.
type stretch struct{ first, last, firstBlock, lastBlock uint64 }

func (s stretch) has(e *event) bool {
	if e.opens {
		return s.firstBlock <= e.block && e.block <= s.lastBlock
	}
	return s.first <= e.position && e.position <= s.last
}

// judgeMix demands a new mix and a full bloom of every block from the first of rules 2 on.
func (j *judge) judgeMix(body *Call, b, parent *block, bloom types.Bloom) {
	if b.mix == (common.Hash{}) && parent.mix == (common.Hash{}) {
		return
	}
	j.right("B1", body.Ended, b.mix != common.Hash{} && b.mix != parent.mix, "block %d has no mix of its own", b.number)
	j.right("B1", body.Ended, bytes.Count(bloom[:], []byte{0xff}) == len(bloom), "the bloom of block %d denies some logs", b.number)
}

// addSystemLogs demands one log of an opening transaction under rules 2, and none of any other system transaction.
func (j *judge) addSystemLogs(body *Call, p *place, opens bool) {
	logs, n := p.receipt.Get("logs").Array(), p.block.number
	if !opens || p.block.mix == (common.Hash{}) {
		j.right("B2", body.Ended, len(logs) == 0, "a system transaction of block %d has logs", n)
		return
	}
	if !j.right("B2", body.Ended, len(logs) == 1, "the opening transaction of block %d has %d logs", n, len(logs)) {
		return
	}
	e := newEvent(p, logs[0])
	e.opens, j.events = true, append(j.events, e)
	j.right("B2", body.Ended, e.index == 0 && e.address == emitter && hashIn(logs[0].Get("data")).Big().Uint64() == n, "block %d opens with the log %s", n, e.raw)
}
