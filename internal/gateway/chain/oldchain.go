package chain

import "weft.dev/weft/internal/platform/rpc"

// HasOldChain reports whether the network goes on from another chain's block. It has that chain's last state, and nothing else of it.
func (c *Chain) HasOldChain() bool { return c.GenesisBlock > 0 }

// Earliest returns the first block that clients may ask about.
func (c *Chain) Earliest() uint64 {
	if c.HasOldChain() {
		return c.GenesisBlock + 1
	}
	return 0
}

// CheckOwn returns an error for a block of the old chain, from its block 0 to its last. An empty block would say that it had no transactions.
func (c *Chain) CheckOwn(number uint64) error {
	if number < c.Earliest() {
		return rpc.Errorf(rpc.Pruned, "pruned history unavailable: the blocks before %d are of the chain that this network took over from", c.Earliest())
	}
	return nil
}
