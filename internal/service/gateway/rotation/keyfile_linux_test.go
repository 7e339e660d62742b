package rotation

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAKeyFileThatIsMountedByItselfIsNotRotated(t *testing.T) {
	file := filepath.Join(t.TempDir(), "processor.key")
	if err := config.NewKey(config.Processor).Write(file); err != nil {
		t.Fatal(err)
	}
	if (&KeyFile{file: file}).mounted() {
		t.Fatal("a plain file is taken for a mount point")
	}
	if !testdisk.MayMount(t) {
		return
	}
	if err := syscall.Mount(file, file, "", syscall.MS_BIND, ""); err != nil {
		t.Skip(err)
	}
	defer syscall.Unmount(file, syscall.MNT_DETACH)
	_, err := (&KeyFile{file: file}).join(t.Context(), ledger.KeyOf(1), true)
	if files, _ := filepath.Glob(file + "*"); err == nil || !strings.Contains(err.Error(), "mount its folder") || len(files) != 2 {
		t.Errorf("got %v, and the files %v, where only the key and its lock should be", err, files)
	}
}
