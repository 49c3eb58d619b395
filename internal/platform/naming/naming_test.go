package naming

import "testing"

func TestOnlyTheNameThatAFormatGivesIsRead(t *testing.T) {
	const format = "log/%016x-%d"
	var log, block uint64
	if !Scan("log/0000000000000bac-12", format, &log, &block) || log != 0xbac || block != 12 {
		t.Errorf("it read %x and %d", log, block)
	}
	for _, name := range []string{"", "log/bac-12", "log/0000000000000BAC-12", "log/0000000000000bac-012", "log/0000000000000bac-12.old", "log/0000000000000bac-", "log/backup-12"} {
		if Scan(name, format, &log, &block) {
			t.Errorf("it read %q", name)
		}
	}
}
