package known

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const ending = "WEFT_KNOWN_ENDING"

// TestMarked is the subject of the test below.
func TestMarked(t *testing.T) {
	if os.Getenv(ending) == "" {
		return
	}
	if mark := Bug(t, 999); os.Getenv(ending) == "may pass" {
		mark.MayFailWith("the body ran")
	} else {
		mark.FailsWith("the body ran")
	}
	switch os.Getenv(ending) {
	case "fails":
		t.Fatal("the body ran")
	case "breaks":
		t.Fatal("setting up")
	case "skips":
		t.Skip("a tool is missing")
	case "panics":
		panic("the body ran")
	}
}

func TestAMarkedTestRunsAndSaysHowItEnded(t *testing.T) {
	for _, c := range []struct {
		ending, unmarked string
		says             []string
		fails            bool
	}{
		{ending: "fails", says: []string{"bug 999: failed as expected", "the body ran"}},
		{ending: "panics", says: []string{"bug 999: failed as expected", "the body ran"}},
		{ending: "passes", says: []string{"bug 999: expected to fail, but did not"}, fails: true},
		{ending: "may pass", says: []string{"bug 999: did not show"}},
		{ending: "skips", says: []string{"bug 999: its test has skipped", "a tool is missing"}},
		{ending: "breaks", says: []string{"bug 999: failed in another way", "setting up"}, fails: true},
		{ending: "fails", unmarked: "1", says: []string{"the body ran"}, fails: true},
	} {
		command := exec.Command(os.Args[0], "-test.v", "-test.run=^TestMarked$")
		command.Env = append(os.Environ(), ending+"="+c.ending, Unmarked+"="+c.unmarked)
		output, err := command.CombinedOutput()
		if (err != nil) != c.fails {
			t.Errorf("%+v ended with %v:\n%s", c, err, output)
		}
		for _, words := range c.says {
			if !strings.Contains(string(output), words) {
				t.Errorf("%+v does not say %q:\n%s", c, words, output)
			}
		}
	}
}
