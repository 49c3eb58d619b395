package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestProfilesAreOnlyForThisMachine(t *testing.T) {
	for peer, want := range map[string]int{"127.0.0.1:1": 200, "[::1]:1": 200, "192.0.2.1:1": 403, "": 403} {
		w := httptest.NewRecorder()
		onlyLocal(func(http.ResponseWriter, *http.Request) {})(w, &http.Request{RemoteAddr: peer})
		if w.Code != want {
			t.Errorf("%q got %d, want %d", peer, w.Code, want)
		}
	}
}
