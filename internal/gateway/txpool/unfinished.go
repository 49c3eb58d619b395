package txpool

import "weft.dev/weft/internal/evm"

// An Unfinished is a transaction that a pool holds.
type Unfinished struct {
	*evm.Tx
	IsEarly bool // it waits for an earlier nonce
}

// AppendUnfinished appends a client's transactions whose signatures have been checked, in no order. It looks at every job.
func (p *Pool) AppendUnfinished(list []Unfinished, client string) []Unfinished {
	for _, j := range p.jobs {
		if j.sender != nil && j.client.name == client {
			list = append(list, Unfinished{j.tx, j.state == awaitingNonce})
		}
	}
	return list
}
