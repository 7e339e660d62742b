package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSeparateAuditsJoinIntoOne(t *testing.T) {
	t.Parallel()
	n, dir := Start(t, "--committees=1", "--committee-size=4", "--gateways=1", "--accounts=400000", "--epoch=2s", "--checkpoint-epochs=2"), t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	var paid, checkpoint struct {
		File     string
		Position uint64
	}
	n.Run("transfer", "--key=1", "0:1", "1:1", "5").Must(t)
	Eventually(t, "a checkpoint after the transfer", func() bool {
		if r := n.Run("checkpoint", "--json", "--patience=5s", dir); r.Code == 0 {
			r.JSON(t, &checkpoint)
		}
		return checkpoint.Position > 1
	})
	n.Run("transfer", "--key=2", "--json", "0:1", "1:2", "7").Must(t).JSON(t, &paid)
	until := fmt.Sprint("--until=", paid.Position)
	first := n.Go("audit", "--to", checkpoint.File, "--result", in("first"))
	if r := n.Run("audit", "--from", checkpoint.File, until, "--result", in("second")).Must(t); !strings.Contains(r.Stdout, "nothing before it was checked") {
		t.Errorf("a stretch says:\n%s", r.Stdout)
	}
	first().Must(t)

	var whole, joined struct {
		Position, Transfers uint64
		LogHash             string `json:"log_hash"`
	}
	n.Run("audit", until, "--json", "--balances", in("whole")).Must(t).JSON(t, &whole)
	n.Run("audit", "--json", "--balances", in("joined"), "--join", in("second"), in("first")).Must(t).JSON(t, &joined)
	want, one := os.ReadFile(in("whole"))
	got, other := os.ReadFile(in("joined"))
	if err := errors.Join(one, other); err != nil || joined != whole || whole.Transfers != 2 || !bytes.Equal(got, want) {
		t.Errorf("the join gave %+v, and the whole audit %+v, or their balances differ: %v", joined, whole, err)
	}
	if r := n.Run("audit", "--join", in("second")); r.Code != 1 || !strings.Contains(r.Stderr, "gap") {
		t.Errorf("without the first stretch: %+v", r)
	}
	for _, args := range [][]string{{"--join"}, {in("first")}, {"--join", in("first"), "--net"}, {"--to", checkpoint.File, until}, {"--from", checkpoint.File, "--raw", in("raw")}} {
		if r := n.Run(append([]string{"audit"}, args...)...); r.Code != 2 {
			t.Errorf("with %v: %+v", args, r)
		}
	}
}
