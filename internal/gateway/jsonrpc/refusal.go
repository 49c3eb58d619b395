package jsonrpc

import (
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/share"
)

// refuse answers a request of which no call has run. Each call gets the error under its own id, because a client on a
// WebSocket matches replies by their ids, and would wait for ever on a lone error with a null id.
//
// The request need not be valid JSON.
func (e *exchange) refuse(request gjson.Result, why error) []byte {
	if !request.IsArray() {
		if id := idOf(request); id != "" {
			return appendFailure(nil, id, why)
		}
		return appendFailure(nil, nullID, why)
	}
	var reply []byte
	var firstBytes int
	failure := appendFailure(nil, "", why)[len(appendReply(nil, "", "error")):]
	request.ForEach(func(_, element gjson.Result) bool {
		if id := idOf(element); id != "" { // only of a whole call, so the reply is at most a few times as long as the request
			reply = append(appendReply(append(reply, ','), id, "error"), failure...)
			if firstBytes == 0 {
				firstBytes = len(reply)
			}
		}
		return true
	})
	if reply == nil {
		return appendFailure(nil, nullID, why)
	}
	if e.keep(&share.Reply{Budget: &e.budget}, len(reply)+1) != nil { // go-ethereum itself answers only the first call
		reply = append([]byte(nil), reply[:firstBytes]...)
	}
	reply[0] = '['
	return append(reply, ']')
}

// idOf returns nothing unless an element is a call that expects a reply.
func idOf(element gjson.Result) string {
	if c, err := parseCall(element); err == nil && gjson.Valid(c.id) {
		return c.id
	}
	return ""
}
