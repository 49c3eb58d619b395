package deploy

import (
	"strings"
	"testing"
)

func TestAListThatWouldBeMisreadIsRefused(t *testing.T) {
	for list, want := range map[string]string{
		"m1.test\nM1.test.":            "line 2: M1.test. is listed twice",
		"fd00::1\n\nfd00:0::01":        "line 3: fd00:0::01 is listed twice",
		"10.0.0.1\n10.0.0.01":          "line 2: \"10.0.0.01\" is neither",
		"m1 zone=a\nm2 zone=A":         "line 2: the zone A is spelled a",
		"m1 zone=a zone=b":             "line 1: zone is given twice",
		"m1 host=2 host":               "line 1: host is given twice",
		"m1 zone=a,host":               "line 1: \"zone=a,host\": separate",
		"m1 host=inf\r\nm2 host=1\r\n": "line 1: \"host=inf\": a weight",
	} {
		if _, err := ParseMachines(list); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %s", list, err, want)
		}
	}
}
