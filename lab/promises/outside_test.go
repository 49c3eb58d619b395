package main

import (
	"strings"
	"testing"
	"time"
)

func TestALoadIsToldWhenOthersKillANode(t *testing.T) {
	r := &Record{Start: time.Unix(100, 0)}
	r.hearOfDeaths(strings.NewReader("\nkilled gateway-0 110000000000 111000000000\n"))
	j := &judge{Record: r}
	if !j.died("gateway-0", 9*time.Second, 11*time.Second) || j.died("gateway-0", 12*time.Second, time.Hour) || j.died("gateway-1", 0, time.Hour) {
		t.Errorf("the record has the deaths %v", r.Deaths)
	}
}
