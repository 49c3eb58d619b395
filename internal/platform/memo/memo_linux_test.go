package memo

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
)

func TestAMemoGivesOnlyWhatThisUserLastSavedSinceTheBoot(t *testing.T) {
	path, nodes := memoPrefix+rand.Text(), t.TempDir()
	defer os.Remove(path)
	open := func() *Memo {
		m, err := Open(path, filepath.Join(nodes, "a"))
		if err != nil {
			t.Skipf("this machine has no place for a memo: %v", err)
		}
		return m
	}
	m := open()
	for _, value := range []string{"a long first value", "short"} {
		if err := m.Save(value); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := Open(path, nodes); err == nil {
		t.Error("two nodes have one memo")
	}
	m.Close()

	m = open()
	var got string
	if !m.Load(&got) || got != "short" {
		t.Errorf("it has %q", got)
	}
	if !m.LoadOwn(&got) {
		t.Error("it is not the node's own")
	}
	if m.dir += "-copy"; m.LoadOwn(&got) || !m.Load(&got) {
		t.Error("a node in another folder takes it for its own, or can't load it")
	}
	if m.boot = "another"; m.Load(&got) {
		t.Error("it has outlasted a boot")
	}
	m.Close()

	if err := os.Chmod(path, 0o666); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(path, nodes); err == nil {
		t.Error("a file that anybody may write is taken")
	}

	if os.Chmod(path, 0o600) != nil || os.Remove(nodes) != nil {
		t.Fatal("can't remove the network")
	}
	sweepMemos("")
	if _, err := os.Stat(path); err == nil {
		t.Error("the memo of a network that is gone is left")
	}
}

func TestTheMemoOfAnotherContainerIsNotSwept(t *testing.T) {
	content := memoContent{Dir: filepath.Join(t.TempDir(), "unseen", "a"), Mounts: ownMounts()}
	if !content.isOfGoneNetwork() {
		t.Error("a memo stays, though its network's folder is gone")
	}
	if content.Mounts = "another"; content.isOfGoneNetwork() {
		t.Error("a memo is swept by a node that could not see its folder")
	}
}
