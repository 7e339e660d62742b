package layers

import (
	"os"
	"path/filepath"
	"testing"
)

// One file of a pure package reads the clock, for callers outside the project.
func TestTheCoreBuildsWithoutTheFileThatReadsTheClock(t *testing.T) {
	t.Chdir("../..")
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	if err := os.WriteFile(overlay, []byte(`{"Replace": {"proof/now.go": ""}}`), 0o600); err != nil {
		t.Fatal(err)
	}
	goOutput(t, "build", "-overlay", overlay, "./proof", "./internal/protocol/...")
}
