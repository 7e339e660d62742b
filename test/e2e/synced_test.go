package e2e

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	tracedCall = regexp.MustCompile(`^\d+ +(\w+)\((?:\d+<([^>]*)>)?(.*)`)
	tracedPath = regexp.MustCompile(`"(/[^"]*)"`)
)

// unsynced returns the files and folders under a root that a loss of power could harm after the traced calls, and how many were made.
func unsynced(trace, root string) (paths []string, made int) {
	dirty := map[string]bool{}
	for line := range strings.Lines(trace) {
		call := tracedCall.FindStringSubmatch(line)
		if call == nil {
			continue
		}
		switch name, file, named := call[1], call[2], tracedPath.FindAllStringSubmatch(call[3], 2); {
		case strings.HasSuffix(name, "sync"):
			delete(dirty, file)
		case len(named) == 0:
			dirty[file] = dirty[file] || name != "openat"
		case name != "openat" || strings.Contains(line, "O_CREAT"):
			if path := named[len(named)-1][1]; strings.HasPrefix(path, root) && !strings.HasSuffix(path, "lock") {
				dirty[path], dirty[filepath.Dir(path)], made = dirty[named[0][1]], true, made+1
			}
		}
	}
	maps.DeleteFunc(dirty, func(path string, is bool) bool {
		_, err := os.Stat(path)
		return !is || err != nil || !strings.HasPrefix(path, root)
	})
	return slices.Sorted(maps.Keys(dirty)), made
}

func TestWhatACommandWroteIsSyncedWhenItSucceeds(t *testing.T) {
	strace, err := exec.LookPath("strace")
	if err != nil {
		t.Skip(err)
	}
	n := Start(t, "--committees", "1", "--committee-size", "4", "--accounts", "400")
	n.Run("transfer", "0:1", "1:1", "5").Must(t)
	out, trace := t.TempDir(), filepath.Join(t.TempDir(), "trace")
	commands := []string{"keygen authority clearing --dir OUT/keys/ca"}
	for _, i := range []string{"0", "1", "2", "3"} {
		commands = append(commands, "keygen operator p"+i+" --dir OUT/p"+i, "keygen validator v --region r"+i+" --address 127.0.0.1:700"+i+" --dir OUT/p"+i)
	}
	for _, words := range append(commands,
		"keygen processor p0 --accounts 10 --dir OUT/p0",
		"genesis assemble --name trial --currency EUR:2 --committees 1 --committee-size 4 --out OUT/genesis.json OUT/keys/ca/descriptor.json "+
			"OUT/p0/descriptor.json OUT/p1/descriptor.json OUT/p2/descriptor.json OUT/p3/descriptor.json",
		"configure --genesis OUT/genesis.json --key OUT/p0/validator-v.key --data-dir OUT/disk/data --out OUT/v.toml",
		"node create --config OUT/v.toml",
		"token add checkout --scopes read --token-file OUT/grants",
		"audit --dir NET --history OUT/history --entries OUT/entries --balances OUT/balances --flows OUT/flows --raw OUT/raw --result OUT/result",
		"audit --dir NET --state OUT/audits/state",
	) {
		args := strings.Fields(strings.NewReplacer("OUT", out, "NET", string(n.Dir)).Replace(words))
		calls := "trace=openat,mkdirat,?renameat,renameat2,linkat,write,pwrite64,fsync,fdatasync"
		GoProgram(t, strace, append([]string{"-fyzqq", "-s0", "-e", calls, "-o", trace, Binary(t)}, args...)...)().Must(t)
		text, err := os.ReadFile(trace)
		if paths, made := unsynced(string(text), out); err != nil || made == 0 || len(paths) > 0 {
			t.Errorf("%s made %d files, and did not sync %v (%v)", words, made, paths, err)
		}
	}
}
