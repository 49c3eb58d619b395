package objects

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

var errNotTheStore = errors.New("the answer is not the store's, so look at any proxy before it")

// listingStartBytes has room for an XML declaration and the name of the first element.
const listingStartBytes = 256

// storeOnly refuses the "200 OK" with which a proxy may answer for a store that is away.
// The client would take it for an object's bytes, for an empty listing, or for the bucket's region.
type storeOnly struct{ http.RoundTripper }

func (t storeOnly) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := t.RoundTripper.RoundTrip(request)
	if err != nil || reply.StatusCode != http.StatusOK {
		return reply, err
	}
	if fault := faultOf(request, reply); fault != "" {
		return nil, errors.Join(fmt.Errorf("%w: %s", errNotTheStore, fault), reply.Body.Close())
	}
	return reply, nil
}

// faultOf says why a store can't have given a reply with the status 200, or returns "". The reply's body stays whole.
func faultOf(request *http.Request, reply *http.Response) string {
	var first, last int64
	_, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	switch isRange := err == nil; {
	case reply.ContentLength != 0 && strings.HasPrefix(reply.Header.Get("Content-Type"), "text/html"):
		return "it is a web page"
	case isRange && reply.Header.Get("Content-Range") == "" && (first != 0 || reply.ContentLength != last+1): // a whole object may come with 200
		return "it is not the range that was asked for"
	case request.URL.Query().Has("list-type"):
		body := bufio.NewReader(reply.Body)
		reply.Body = struct {
			io.Reader
			io.Closer
		}{body, reply.Body}
		if start, _ := body.Peek(listingStartBytes); !bytes.Contains(start, []byte("ListBucket")) {
			return "it is no listing"
		}
	}
	return ""
}
