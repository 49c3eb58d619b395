package cluster

import (
	"cmp"
	"net/netip"
)

// Limits bound what clients may ask of each gateway. Quotas bound their transactions.
// A zero takes the default, except for the rates, where it means no limit.
type Limits struct {
	RequestBytes  int `json:"requestBytes,omitempty"` // one HTTP body or WebSocket message
	ReplyBytes    int `json:"replyBytes,omitempty"`   // all the replies to one request
	BatchCalls    int `json:"batchCalls,omitempty"`
	Connections   int `json:"connections,omitempty"`
	Subscriptions int `json:"subscriptions,omitempty"`
	Filters       int `json:"filters,omitempty"`
	// Sends and Reads bound the calls in flight, and HeldBytes their total
	// size, again that of the replies that wait for their clients, and again that of subscriptions.
	Sends     int `json:"sends,omitempty"`
	Reads     int `json:"reads,omitempty"`
	HeldBytes int `json:"heldBytes,omitempty"`
	// Waiting is the room for one client's transactions that have waited over a second, in units of 2 KiB. All clients together may have twice that.
	Waiting int `json:"waiting,omitempty"`
	// CallGas bounds eth_call and its like. Transactions have the protocol's own limit.
	CallGas uint64 `json:"callGas,omitempty"`
	// CallsPerSecond is the rate of each client address that shows no key.
	CallsPerSecond float64 `json:"callsPerSecond,omitempty"`
	// RequireKey turns away every client that shows no team's API key, so that strangers can't even read. The load that this spares was not measured.
	// It is off because wallets have no key. Turn it on if every client belongs to a team. See journal/wallets.md.
	RequireKey bool `json:"requireKey,omitempty"`
	// AllowUnprotectedTxs takes transactions that were signed without a chain ID, such as the presigned one that deploys a factory.
	// There is no gain to measure. It is off, except in "weft dev", because anybody who has seen such a transaction on another chain can send it.
	// Turn it on if such a factory is needed, and is not in the genesis. See journal/bug-73-no-chain-id.md.
	AllowUnprotectedTxs bool `json:"allowUnprotectedTxs,omitempty"`
	// TrustedProxies are the networks, such as "10.0.0.0/8", whose X-Forwarded-For header names the client, and which may pass on API keys without TLS.
	// Clients behind them then have a share each, and not one for all; that was not measured. None is trusted by default, since a client can
	// forge the header. Set it if gateways are behind a load balancer. See journal/wallets.md.
	TrustedProxies []netip.Prefix `json:"trustedProxies,omitempty"`
}

// WithDefaults returns the limits that are in force.
func (l Limits) WithDefaults() Limits {
	l.RequestBytes = inForce(l.RequestBytes, 5<<20)
	l.ReplyBytes = inForce(l.ReplyBytes, 64<<20)
	l.BatchCalls = inForce(l.BatchCalls, 1000)
	l.Connections = inForce(l.Connections, 50_000)
	l.Subscriptions = inForce(l.Subscriptions, 50_000)
	l.Filters = inForce(l.Filters, 4096)
	l.Waiting = inForce(l.Waiting, 120_000)
	l.Sends = inForce(l.Sends, l.Waiting+280_000) // far more than may wait, so that others get in
	l.Reads = inForce(l.Reads, 8192)
	l.HeldBytes = inForce(l.HeldBytes, 512<<20)
	l.CallGas = inForce(l.CallGas, 50_000_000)
	l.CallsPerSecond = inForce(l.CallsPerSecond, 0)
	return l
}

// boundless is more than any limit is meant to be, and leaves room to add limits up and to multiply them.
const boundless = 1 << 40

// inForce returns a setting, or its default. An operator who means "no limit" may have written any large number.
func inForce[T int | uint64 | float64](setting, standard T) T {
	return min(cmp.Or(setting, standard), boundless)
}

func (l Limits) negative() bool {
	return min(l.RequestBytes, l.ReplyBytes, l.BatchCalls, l.Connections, l.Subscriptions, l.Filters, l.Sends, l.Reads, l.HeldBytes, l.Waiting) < 0 || l.CallsPerSecond < 0
}
