package objects_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/objects/objectstest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryStoreKeepsTheContract(t *testing.T) {
	if os.Getenv(objectstest.Variable) == "" && clocktest.Run(t, TestEveryStoreKeepsTheContract) {
		return
	}
	for kind, address := range map[string]string{"folder": filepath.Join(t.TempDir(), "store"), "bucket": objectstest.Bucket(t)} {
		t.Run(kind, func(t *testing.T) {
			ctx := t.Context()
			store, err := objects.OpenOver(clocktest.Sockets(), address)
			must(t, err)
			_, readErr := store.Read(ctx, "a/1", 0, 1)
			_, listErr := store.List(ctx, "a", "")
			for _, err := range []error{readErr, listErr, store.Put(ctx, "a/1", strings.NewReader("x"), 1)} {
				if err == nil || errors.Is(err, fs.ErrNotExist) {
					t.Fatalf("a store that is not there gave %v", err)
				}
			}
			must(t, errors.Join(store.Create(ctx), store.Create(ctx)))

			data := make([]byte, 3<<20)
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			must(t, store.Put(ctx, "a/2", bytes.NewReader(data), int64(len(data))))
			must(t, store.Put(ctx, "a/3", io.MultiReader(bytes.NewReader(data)), -1))
			must(t, store.Put(ctx, "a/1", strings.NewReader(""), 0))
			must(t, store.Put(ctx, "ab/1", strings.NewReader("x"), 1))
			if store.Put(ctx, "a/4", io.MultiReader(bytes.NewReader(data), iotest.ErrReader(errors.New("cut off"))), -1) == nil {
				t.Error("half an object was taken")
			}
			list := func(after string, want ...objects.Object) {
				t.Helper()
				if got, err := store.List(ctx, "a", after); err != nil || !slices.Equal(got, want) {
					t.Errorf("after %q there are %v, %v; want %v", after, got, err, want)
				}
			}
			list("", objects.Object{Name: "a/1"}, objects.Object{Name: "a/2", Bytes: 3 << 20}, objects.Object{Name: "a/3", Bytes: 3 << 20})
			list("a/2", objects.Object{Name: "a/3", Bytes: 3 << 20})
			for _, name := range []string{"a/2", "a/3"} {
				if got, err := store.Read(ctx, name, 1<<20, 1000); err != nil || !bytes.Equal(got, data[1<<20:][:1000]) {
					t.Errorf("%s reads wrong: %v", name, err)
				}
			}
			for _, offset := range []int64{3<<20 - 1, 4 << 20} {
				if _, err := store.Read(ctx, "a/2", offset, 2); !errors.Is(err, objects.ErrShort) {
					t.Errorf("a read past the end gave %v", err)
				}
			}
			must(t, errors.Join(store.Delete(ctx, "a/3"), store.Delete(ctx, "a/3")))
			list("a/2")
			if _, err := store.Read(ctx, "a/3", 0, 1); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("a deleted object gave %v", err)
			}
		})
	}
}

func TestAFolderSurvivesALossOfPower(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := objects.Folder(disk, "/store")
	must(t, errors.Join(store.Create(t.Context()), store.Put(t.Context(), "a/1", strings.NewReader("whole"), 5)))
	got, err := objects.Folder(disk.CrashClone(vfs.CrashCloneCfg{}), "/store").Read(t.Context(), "a/1", 0, 5)
	if string(got) != "whole" {
		t.Errorf("got %q, %v", got, err)
	}
}

// vanishing moves the store away just after a Put has seen that it is there.
type vanishing struct{ vfs.FS }

func (v vanishing) GetDiskUsage(root string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, v.Rename(root, root+".away")
}

func TestAPutDoesNotMakeAFolderAnewThatHasGoneAway(t *testing.T) {
	root := filepath.Join(t.TempDir(), "store")
	store := objects.Folder(vanishing{vfs.Default}, root)
	must(t, store.Create(t.Context()))
	if store.Put(t.Context(), "a/1", strings.NewReader("x"), 1) == nil {
		t.Error("the object was called stored")
	}
	if _, err := vfs.Default.Stat(root); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("something is in the store's place: %v", err)
	}
}

type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1 << 30}, nil
}

func TestAFolderLeavesRoomOnItsDisk(t *testing.T) {
	store := objects.Folder(nearlyFull{vfs.NewMem()}, "/store")
	must(t, store.Create(t.Context()))
	if err := store.Put(t.Context(), "a/1", strings.NewReader("x"), 1); err == nil || !strings.Contains(err.Error(), "1024 MiB left") {
		t.Errorf("got %v", err)
	}
}

func TestBadAddressesAreRefused(t *testing.T) {
	for _, address := range []string{
		"gs://bucket", "s3://", "s3://key:secret@bucket", "s3://bucket?endpont=http://host", "s3://bucket?region=a&region=b",
		"s3://bucket?endpoint=host:9000", "s3://bucket?endpoint=http:/host", "s3://bucket?endpoint=http://host/bucket",
		"s3://host:9000/bucket", "s3://bucket/prefix&endpoint=http://host", "s3://bucket?region=a;endpoint=http://host",
	} {
		if _, err := objects.Open(address); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s gave %v", address, err)
		}
	}
}

func TestALargeReadWithDeadlinesIsPiecedTogether(t *testing.T) {
	store, data := objects.WithDeadlines(objects.Folder(vfs.NewMem(), "/store")), make([]byte, 9<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	must(t, errors.Join(store.Create(t.Context()), store.Put(t.Context(), "a/1", bytes.NewReader(data), int64(len(data)))))
	if read, err := store.Read(t.Context(), "a/1", 7, len(data)-9); err != nil || !bytes.Equal(read, data[7:len(data)-2]) {
		t.Errorf("it gives %d other bytes: %v", len(read), err)
	}
}
