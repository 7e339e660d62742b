//go:build long

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
)

var frequentCheckpoints = []string{"--epoch", "3s", "--checkpoint-epochs", "1", "--gateways", "0", "--processors", "2"}

func awaitEpochs(n *Network, v *devnet.Validator, epochs uint64) {
	n.t.Helper()
	awaitWhole(n, v)
	until := replicaStatus(v).Epoch + epochs
	Eventually(n.t, fmt.Sprint("epoch ", until), func() bool { return replicaStatus(v).Epoch >= until })
}

// awaitWhole waits until validators vote, and hold all that they mean to.
func awaitWhole(n *Network, validators ...*devnet.Validator) {
	n.t.Helper()
	for _, v := range validators {
		Eventually(n.t, fmt.Sprint("validator ", v.ID, " to vote and be complete"), func() bool {
			status := replicaStatus(v)
			return status.Voting && status.Complete
		})
	}
}

// logged counts a text in a validator's output.
func logged(v *devnet.Validator, text string) int {
	log, _ := os.ReadFile(v.Log)
	return bytes.Count(log, []byte(text))
}

// checkServesTheLog audits one validator from genesis, against another.
func checkServesTheLog(n *Network, v *devnet.Validator) {
	n.t.Helper()
	n.Run("audit", "--validator", fmt.Sprint(v.ID, ",0"), "--until", fmt.Sprint(replicaStatus(v).Position)).Must(n.t)
}

// spoil inverts a stretch in each of a validator's files that match a pattern.
func spoil(t *testing.T, v *devnet.Validator, pattern string, at func(size int) (from, to int)) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(v.DataDir, pattern))
	if len(paths) == 0 {
		t.Fatalf("no file matches %s", pattern)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		noError(t, err)
		from, to := at(len(data))
		for i := from; i < min(to, len(data)); i++ {
			data[i] ^= 0xff
		}
		noError(t, os.WriteFile(path, data, 0o600))
	}
}

func TestBadDisksUnderLoad(t *testing.T) {
	t.Parallel()
	n := Start(t, append([]string{"--committees", "1", "--committee-size", "7"}, frequentCheckpoints...)...)
	tr := startTraffic(n, viaLibrary, nil)
	a, b := &n.Validators[5], &n.Validators[6]

	n.Kill(&a.Process)
	old := filepath.Join(t.TempDir(), "old")
	noError(t, os.CopyFS(old, os.DirFS(a.DataDir)))
	n.Restart(&a.Process)
	awaitEpochs(n, a, 4)

	t.Log("as many as may fail come back at once: one with an old disk, and one with none")
	n.Wipe(&a.Process, &b.Process)
	noError(t, os.CopyFS(a.DataDir, os.DirFS(old)))
	n.Restart(&a.Process, &b.Process)
	tr.awaitAny()
	awaitWhole(n, a, b)
	if logged(a, "journal_intact=false") != 1 {
		t.Error("the old disk was trusted")
	}
	if logged(b, "journal_intact=false") != 1 {
		t.Error("the wiped validator trusted its journal")
	}
	checkServesTheLog(n, a)
	if checkServesTheLog(n, b); logged(b, "restore_done") == 0 {
		awaitLongLog(t, b)
		wipeUntilItRestores(n, b)
	}

	t.Log("one has every file of its log damaged, and the other its checkpoints too")
	n.Kill(&a.Process, &b.Process)
	middle := func(size int) (int, int) { return size / 2, size/2 + size/8 }
	spoil(t, a, "log/*", middle)
	spoil(t, b, "log/*", middle)
	spoil(t, b, "checkpoints/*.chunks", func(int) (int, int) { return 0, 64 })
	n.Restart(&a.Process, &b.Process)
	tr.awaitAny()
	awaitEpochs(n, a, 1)
	awaitWhole(n, a, b)
	if logged(a, "journal_intact=false") != 2 || logged(b, "a checkpoint cannot be used") == 0 {
		t.Error("the damage went unnoticed")
	}
	checkServesTheLog(n, a)
	checkServesTheLog(n, b)

	t.Log("a disk fills up")
	command := a.Command
	a.Command = slices.Concat([]string{"sh", "-c", `ulimit -f 200 && "$@" 2>&1 | tail -n 5 >"$0"`, a.Log + ".full"}, command)
	n.Restart(&a.Process)
	Eventually(t, "the validator to stop", func() bool { return !devnet.Alive(a.PID) })
	if last, _ := os.ReadFile(a.Log + ".full"); !bytes.Contains(last, []byte("the disk failed or is full")) || bytes.Contains(last, []byte("goroutine")) {
		t.Errorf("it ended with:\n%s", last)
	}
	a.Command = command
	n.Restart(&a.Process)
	if awaitWhole(n, a); logged(a, "journal_intact=false") != 2 {
		t.Error("a full disk cost the journal")
	}
	checkServesTheLog(n, a)

	t.Log("their votes count: the network needs both once two others are gone")
	n.Kill(&n.Validators[1].Process, &n.Validators[2].Process)
	tr.awaitAny()
	checkAgainstAudit(n, tr.finish())
}

func TestPrunedLogIsAuditedFromArchives(t *testing.T) {
	t.Parallel()
	n := Start(t, append([]string{"--committees", "1", "--committee-size", "4"}, frequentCheckpoints...)...)
	tr := startTraffic(n, viaLibrary, nil)
	archive, pruners := &n.Validators[1], []*devnet.Validator{&n.Validators[2], &n.Validators[3]}
	for _, v := range pruners {
		v.Command = append(v.Command, "--set", "retention.archives=0,1", "--set", "segment_kib=32")
		n.Restart(&v.Process)
		awaitWhole(n, v)
	}

	t.Log("with one archive down, nothing more is pruned")
	n.Kill(&archive.Process)
	awaitEpochs(n, pruners[0], 1)
	before := logged(pruners[0], "pruned a segment")
	if awaitEpochs(n, pruners[0], 4); logged(pruners[0], "pruned a segment") != before {
		t.Fatal("it pruned what only one archive holds")
	}

	t.Log("that archive comes back empty, and pruning goes on once it has the log again")
	n.Wipe(&archive.Process)
	n.Restart(&archive.Process)
	for _, v := range pruners {
		Eventually(t, "pruning", func() bool { return logged(v, "pruned a segment") > before })
	}
	n.Restart(&pruners[0].Process)
	awaitWhole(n, pruners[0], archive)
	if result := n.Run("audit", "--validator", "2", "--patience", "1s"); result.Code != 1 {
		t.Fatalf("a pruned validator served the whole log: %+v", result)
	}
	n.Kill(&n.Validators[0].Process) // which leaves the refilled archive as the only one
	checkAgainstAudit(n, tr.finish())
}

// Nobody has pruned, since one of the two archives is down. So a wiped validator must fetch the whole log again.
func TestAWipedValidatorFetchesWhatItsArchivesLack(t *testing.T) {
	t.Parallel()
	n := Start(t, append([]string{"--committees", "1", "--committee-size", "7"}, frequentCheckpoints...)...)
	archive, v := &n.Validators[1], &n.Validators[6]
	n.Kill(&archive.Process)
	tr := startTraffic(n, viaLibrary, nil)
	awaitEpochs(n, v, 3)
	awaitLongLog(t, v)
	tr.finish()
	v.Command = append(v.Command, "--set", "retention.archives=0,1", "--set", "retention.accept_risk_of_loss=true")
	wipeUntilItRestores(n, v)
}

func awaitLongLog(t *testing.T, v *devnet.Validator) {
	t.Helper()
	Eventually(t, "a log that is too long to replay", func() bool { return replicaStatus(v).Height > 200 })
}

func wipeUntilItRestores(n *Network, v *devnet.Validator) {
	n.t.Helper()
	untilItRestores(n, v, func() {
		n.Restart(&v.Process)
		awaitWhole(n, v)
		checkServesTheLog(n, v)
	})
}

// Two of seven may be faulty, so the log must outlive two archives.
func TestTheLogOutlivesAsManyArchivesAsMayBeFaulty(t *testing.T) {
	t.Parallel()
	n := Start(t, append([]string{"--committees", "1", "--committee-size", "7"}, frequentCheckpoints...)...)
	tr := startTraffic(n, viaLibrary, nil)
	for id := 2; id < len(n.Validators); id++ {
		v := &n.Validators[id]
		v.Command = append(v.Command, "--set", "retention.archives=0,1", "--set", "segment_kib=32")
		n.Restart(&v.Process)
		awaitWhole(n, v)
	}
	last := &n.Validators[6]
	Eventually(t, "a decision on pruning", func() bool { return logged(last, "too_few_archives")+logged(last, "pruned a segment") > 0 })
	awaitEpochs(n, last, 2)
	n.Wipe(&n.Validators[0].Process, &n.Validators[1].Process)
	checkAgainstAudit(n, tr.finish())
}

// An operator replaces the next disk once the others are complete. So an archive must not say that of blocks that it has not read.
func TestAnArchiveIsNotCompleteBeforeItHasReadItsLog(t *testing.T) {
	t.Parallel()
	n := Start(t, append([]string{"--committees", "1", "--committee-size", "4"}, frequentCheckpoints...)...)
	v := &n.Validators[1]
	v.Command = append(v.Command, "--set", "segment_kib=32")
	n.Restart(&v.Process)
	tr := startTraffic(n, viaLibrary, nil)
	var indexes []string
	Eventually(t, "two finished segments", func() bool {
		indexes, _ = filepath.Glob(filepath.Join(v.DataDir, "log", "*.index"))
		return len(indexes) >= 2
	})
	awaitEpochs(n, v, 4) // after which no start needs them
	tr.finish()
	n.Kill(&v.Process)

	t.Log("a link to itself cannot be opened, which holds the check up for as long as the test likes")
	segment := strings.TrimSuffix(indexes[1], ".index")
	data, err := os.ReadFile(segment)
	noError(t, errors.Join(err, os.Remove(segment), os.Symlink(segment, segment)))
	n.Restart(&v.Process)
	Eventually(t, "its votes", func() bool { return replicaStatus(v).Voting })
	until := replicaStatus(v).Epoch + 2
	Eventually(t, "two more epochs", func() bool {
		status := replicaStatus(v)
		if status.Complete {
			t.Fatal("it is complete, with a segment that it has not read")
		}
		return status.Epoch >= until
	})

	t.Log("the segment turns out to be cut short, and is repaired by the time that the archive is complete")
	noError(t, errors.Join(os.WriteFile(segment+".cut", data[:len(data)/4], 0o600), os.Rename(segment+".cut", segment)))
	if awaitWhole(n, v); logged(v, "a block is damaged") == 0 {
		t.Fatal("it is complete, and has not found the damage")
	}
	checkServesTheLog(n, v)
}
