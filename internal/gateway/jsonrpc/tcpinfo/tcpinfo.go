// Package tcpinfo asks the kernel what it knows of a TCP connection. Where it can't say, as on other systems than Linux, each answer is zero.
package tcpinfo

// Unread is what the kernel holds for a socket.
type Unread struct {
	Bytes   int
	Crowded bool // its client may have had to keep more back
}

// Outgoing is what was written to a connection, and has not been acknowledged.
type Outgoing struct {
	Bytes int
	// IsInFlight is false if none of it has been sent, because the client has no room for it.
	IsInFlight bool
}
