package testnet

import "crypto/rand"

// Incompressible returns calldata that is as large on the log's links and disks as it is in a transaction. Each byte costs 40 gas.
func Incompressible(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}
