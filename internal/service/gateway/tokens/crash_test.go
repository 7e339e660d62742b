package tokens

import (
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// interpose has each write of a token file go through a function, until the test ends.
func interpose(t *testing.T, then func(before, after string) error) {
	write := overwrite
	t.Cleanup(func() { overwrite = write })
	overwrite = func(path, text string) error {
		before, err := os.ReadFile(path)
		return errors.Join(err, write(path, text), then(string(before), text))
	}
}

func TestATornWriteHarmsNoOtherToken(t *testing.T) {
	path := fileWithTokens(t)
	_, err := Add(path, "last", Read)
	must(t, err)
	interpose(t, func(before, after string) error {
		before += strings.Repeat("\x00", max(0, len(after)-len(before))) // the length may reach the disk first
		for cut := range len(after) + 1 {
			for _, torn := range []string{before[:cut] + after[cut:], after[:cut] + before[cut:], strings.TrimRight(after[:cut]+before[cut:], "\x00")} {
				grants, err := Parse(torn)
				if others := slices.DeleteFunc(grants, func(g Grant) bool { return g.Name != "kept" && g.Name != "last" }); len(others) != 2 {
					t.Fatalf("%q gives %v, %v", torn, others, err)
				}
			}
		}
		return nil
	})
	must(t, revoke(path, "stolen"))
	_, err = Add(path, "stolen", Read)
	must(t, err)
	_, err = AddLimited(path, "limited", &api.TokenLimits{MaxAmount: 100, NoIssue: true}, Pay)
	must(t, err)
}

func TestARepeatedRevocationReachesTheDisk(t *testing.T) {
	for failing := range 4 {
		t.Run("", func(t *testing.T) {
			path, onDisk, writes := fileWithTokens(t), "stolen", 0
			interpose(t, func(_, after string) error {
				if writes++; writes-1 == failing {
					return syscall.EIO // and the page cache keeps the text
				}
				onDisk = after
				return nil
			})
			if revoke(path, "stolen") == nil {
				t.Error("a failed write is not reported")
			}
			if err := revoke(path, "stolen"); err != nil || strings.Count(onDisk, "stolen") != 1 || len(revokedIn(onDisk)["stolen"]) != 1 {
				t.Errorf("the repeat gives %v, and the disk has %q", err, onDisk)
			}
		})
	}
}
