package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestWalletsLinksLeadToTheirPages(t *testing.T) {
	mux := http.NewServeMux()
	serveLinks(mux)
	hash, address := "0x"+strings.Repeat("aB", 32), "0x"+strings.Repeat("cD", 20)
	for link, want := range map[string]string{
		"/tx/" + hash:                    "../#tx/" + hash,
		"/address/" + address + "?key=k": "../?key=k#address/" + address,
		"/token/" + address:              "../#address/" + address,
		"/block/12":                      "../#block/12",
		"/block/" + hash:                 "../#tx/" + hash,
		"/tx/" + address:                 "",
		"/address/" + hash:               "",
		"/block/-1":                      "",
	} {
		reply := httptest.NewRecorder()
		mux.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, link, nil))
		isRefused := reply.Code == http.StatusBadRequest && strings.Contains(reply.Body.String(), "should end in")
		if got := reply.Header().Get("Location"); got != want || want == "" && !isRefused || want != "" && reply.Code != http.StatusFound {
			t.Errorf("%s gives %d %q, and should lead to %q", link, reply.Code, got, want)
		}
	}
}
