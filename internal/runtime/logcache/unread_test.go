package logcache

import (
	"log/slog"
	"os"
	"syscall"
	"testing"
)

func TestNoFailedReadCostsAPart(t *testing.T) {
	dir, healthy := t.TempDir(), readAt
	defer func() { readAt = healthy }()
	f, _ := open(t, dir, 0)
	const parts = 3
	for height := range uint64(parts) {
		write(t, f, at(0, height), at(0, height+1), []byte("contents"))
	}
	must(t, f.Close())
	for failing := range 2 * parts {
		reads := 0
		readAt = func(file *os.File, data []byte, offset int64) (int, error) {
			if reads++; reads-1 == failing {
				return 0, syscall.EIO
			}
			return healthy(file, data, offset)
		}
		if f, chain, err := Open(dir, Owner{Format: "test"}, 0, slog.New(slog.DiscardHandler)); err == nil {
			if len(chain) != parts {
				t.Fatalf("read %d fails, and the owner goes on with %d parts", failing, len(chain))
			}
			for i, part := range chain {
				r, err := part.Open()
				must(t, err)
				if _, err := r.Read(new([]byte), 0, part.Size); err != nil {
					f.Remove(chain[i:]...)
				}
				must(t, r.Close())
			}
			must(t, f.Close())
		}
		f, chain := open(t, dir, 0)
		if must(t, f.Close()); len(chain) != parts {
			t.Fatalf("after read %d has failed, %d parts are left", failing, len(chain))
		}
	}
}
