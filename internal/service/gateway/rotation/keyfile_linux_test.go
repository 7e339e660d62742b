package rotation

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The test runs itself again in namespaces of its own, where it may mount.
func TestAKeyFileThatIsMountedByItselfIsNotRotated(t *testing.T) {
	const variable = "TIDEWATER_TEST_MOUNTED_KEY"
	file := os.Getenv(variable)
	if file == "" {
		file = filepath.Join(t.TempDir(), "processor.key")
		if err := config.NewKey(config.Processor).Write(file); err != nil {
			t.Fatal(err)
		}
		if (&KeyFile{file: file}).mounted() {
			t.Fatal("a plain file is taken for a mount point")
		}
		again := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), variable+"="+file)
		again.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		output, err := again.CombinedOutput()
		if errors.As(err, new(*exec.ExitError)) {
			t.Fatalf("%s", output)
		} else if err != nil || strings.Contains(string(output), "--- SKIP") {
			t.Skipf("this system allows no private mounts: %v %s", err, output)
		}
		return
	}
	if err := syscall.Mount(file, file, "", syscall.MS_BIND, ""); err != nil {
		t.Skip(err)
	}
	_, err := (&KeyFile{file: file}).join(t.Context(), ledger.KeyOf(1), true)
	if files, _ := filepath.Glob(file + "*"); err == nil || !strings.Contains(err.Error(), "mount its folder") || len(files) != 2 {
		t.Errorf("got %v, and the files %v, where only the key and its lock should be", err, files)
	}
}
