package console

import (
	"net/http"
	"net/url"
	"regexp"
)

// links are the paths that wallets make of an explorer's URL (EIP-3091), with the pages that they lead to.
var links = []struct {
	path, page, wanted string
	name               *regexp.Regexp
}{
	{"tx", "tx", "a transaction's hash", hashPattern},
	{"address", "address", "an address", addressPattern},
	{"token", "address", "a token's address", addressPattern},
	{"block", "block", "a block's number or hash", regexp.MustCompile(`^[0-9]{1,15}$`)},
}

var hashPattern, addressPattern = regexp.MustCompile(`^0x[0-9a-fA-F]{64}$`), regexp.MustCompile(`^0x[0-9a-fA-F]{40}$`)

func serveLinks(mux *http.ServeMux) {
	for _, link := range links {
		mux.HandleFunc("GET /"+link.path+"/{name}", func(w http.ResponseWriter, r *http.Request) {
			page, name := link.page, r.PathValue("name")
			if page == "block" && hashPattern.MatchString(name) {
				page = "tx" // which shows whatever has the hash
			} else if !link.name.MatchString(name) {
				http.Error(w, "this link should end in "+link.wanted, http.StatusBadRequest)
				return
			}
			// The location is relative, since a proxy may serve the console under a path. The query may have an API key.
			place := url.URL{Path: "../", RawQuery: r.URL.RawQuery, Fragment: page + "/" + name}
			w.Header().Set("Location", place.String())
			w.WriteHeader(http.StatusFound)
		})
	}
}
