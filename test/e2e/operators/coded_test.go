//go:build long

package operators

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

var sixteen = []string{
	"--committees", "4", "--committee-size", "4", "--processors", "4", "--gateways", "1", "--accounts", "400",
	"--round", "100ms", "--epoch", "2s", "--checkpoint-epochs", "1",
}

// standing returns the zero status if the validator does not answer.
func (c *changer) standing(id int) (status node.Status) {
	_ = node.Get(c.t.Context(), c.Validators[id].StatusURL, "/status", &status)
	return status
}

func (c *changer) awaitAll(validators []devnet.Validator, what string, done func(node.Status) bool) {
	c.t.Helper()
	for _, v := range validators {
		e2e.Eventually(c.t, fmt.Sprint("validator ", v.ID, " to ", what), func() bool { return done(c.standing(int(v.ID))) })
	}
}

func (c *changer) stored(id int, pattern string) []string {
	files, err := filepath.Glob(filepath.Join(c.Validators[id].DataDir, pattern))
	check(c.t, err)
	return files
}

// awaitDropping waits until the validators have deleted every file of the log that they have now.
func (c *changer) awaitDropping(validators []devnet.Validator) {
	c.t.Helper()
	var files []string
	for _, v := range validators {
		files = append(files, c.stored(int(v.ID), "log/*.journal")...)
	}
	for _, file := range files {
		e2e.Eventually(c.t, "the deletion of "+file, func() bool { _, err := os.Stat(file); return os.IsNotExist(err) })
	}
}

func (c *changer) verifyReceipt(position uint64) {
	c.t.Helper()
	check(c.t, os.WriteFile(c.path("old.json"), c.receipt(position), 0o600))
	c.run("verify", c.path("old.json")).Must(c.t)
}

func (l *load) position() uint64 {
	l.awaitProgress()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last
}

func isComplete(s node.Status) bool { return s.Complete && s.Voting }

// Nobody has the early blocks whole, or the full pages of profiles. Five of sixteen validators give false answers, and four others lose their disks.
func TestCodedHistoryOutlivesLiarsAndLostDisks(t *testing.T) {
	t.Parallel()
	c := &changer{Network: e2e.Start(t, append(slices.Clip(sixteen), "--keep", "1s", "--accounts", "50000", "--profile-bytes", "200")...), t: t, dir: t.TempDir()}
	l := startLoad(t, c.Network)
	early := l.position()
	c.awaitDropping(c.Validators)

	for i := range c.Validators[11:] {
		liar := &c.Validators[11+i]
		liar.Command = append(slices.Replace(liar.Command, 0, 1, e2e.Liar(t)), "--lie", "false-answers")
		c.Restart(&liar.Process)
	}
	c.awaitAll(c.Validators[11:], "vote", isComplete)
	shares := map[string][]byte{}
	for id := range 5 {
		for _, file := range slices.Concat(c.stored(id, "volumes/*/*[0-9]"), c.stored(id, "coded-profiles/*/*")) {
			shares[file], _ = os.ReadFile(file)
		}
	}
	firstHashes := func(id int) string {
		all, _ := os.ReadFile(filepath.Join(c.Validators[id].DataDir, "header-hashes"))
		return string(all[:min(len(all), 15*32)])
	}
	for id := 1; id < 5; id++ {
		c.Wipe(&c.Validators[id].Process)
		c.Restart(&c.Validators[id].Process)
	}
	rotten := c.stored(0, "volumes/*/*")[0]
	check(t, os.WriteFile(rotten, append(slices.Clone(shares[rotten][:len(shares[rotten])-3]), "rot"...), 0o600))
	c.awaitAll(c.Validators, "be complete", isComplete)
	for id := 1; id < 5; id++ {
		e2e.Eventually(t, fmt.Sprint("validator ", id, " to have the hashes of dropped blocks"), func() bool { return firstHashes(id) == firstHashes(0) })
	}
	for file, before := range shares {
		e2e.Eventually(t, file+" to be as it was", func() bool { now, _ := os.ReadFile(file); return slices.Equal(now, before) })
	}

	c.Wipe(&c.Gateways[0].Process)
	c.Restart(&c.Gateways[0].Process)
	l.awaitProgress() // which takes every key that it has ever used
	c.verifyReceipt(early)
	if s := c.standing(1); s.Coded.Pages != 12 {
		t.Errorf("a repaired validator has %+v", s.Coded)
	}
	for _, index := range []uint32{0, 5000, 12287, 12499} {
		id := wire.PageID{Book: uint16(ledger.ProcessorID(0).Book()), Number: index / ledger.ProfilePage}
		var got api.Profile
		caller := api.Caller{URL: c.Gateways[0].URL, Token: c.Gateways[0].Token}
		check(t, caller.Get(t.Context(), fmt.Sprintf("/v1/accounts/0:%d/profile?wait=1m", index), &got))
		if want := devnet.ProfilePage(id, 12500, 200).Profiles[index%ledger.ProfilePage]; got.Profile != string(want) {
			t.Errorf("account %d has the profile %q, not %q", index, got.Profile, want)
		}
	}
	l.finish(1)

	c.KillAll()
	check(t, config.Change(c.Dir.ValidatorConfig(2), "retention.whole", "true"))
	c.Resume()
	c.awaitAll(c.Validators[2:3], "have the whole log", isComplete)
	for id := range c.Validators {
		if id != 2 {
			c.Wipe(&c.Validators[id].Process)
		}
	}
	c.Run("audit", "--validator", "2", "--until", fmt.Sprint(l.last), "--raw", c.path("backup.raw")).Must(t)
	c.KillAll()
	c.Run("audit", "--file", c.path("backup.raw")).Must(t)
}

// A quarter is down, so the shares alone make nothing safe. One of the others then loses its disk.
func TestBlocksAreDroppedWhileAQuarterIsDown(t *testing.T) {
	t.Parallel()
	c := &changer{Network: e2e.Start(t, append(slices.Clip(sixteen), "--keep", "1s")...), t: t, dir: t.TempDir()}
	l := startLoad(t, c.Network)
	var up, down []devnet.Validator
	for id := range c.Validators {
		if v := &c.Validators[id]; id%5 == 0 {
			c.Kill(&v.Process)
			down = append(down, *v)
		} else {
			up = append(up, *v)
		}
	}
	during := l.position()
	height := c.standing(1).Height
	c.awaitAll(up, "drop blocks on extra shards", func(s node.Status) bool { return s.Coded.Dropped > height && s.Coded.ExtraFrom > 0 })
	c.Wipe(&c.Validators[1].Process)
	c.Restart(&c.Validators[1].Process)
	c.awaitAll(up[:1], "repair its extra shards", func(s node.Status) bool { return isComplete(s) && len(c.stored(1, "extras/*/*")) > 0 })
	c.verifyReceipt(during)

	for _, v := range down {
		c.Restart(&c.Validators[v.ID].Process)
	}
	c.awaitAll(c.Validators, "delete its extra shards", func(s node.Status) bool {
		return isComplete(s) && s.Coded.ExtraFrom == 0 && len(c.stored(int(s.ID), "extras/*/*[0-9]")) == 0
	})
	l.finish()
}

// Validators 0 to 6 are the archives of a network of protocol 3, which an earlier release runs. After the switch, the earlier blocks stay
// with them, and the later ones are coded. An amendment needs enough of both.
func TestAPrunedLedgerIsCodedFromItsUpgradeOn(t *testing.T) {
	t.Parallel()
	founder, flags := e2e.Released(t, e2e.OfProtocol5), append(slices.Clip(sixteen), "--reserves", "1", "--protocol", "3")
	c := &changer{Network: e2e.StartProgram(t, founder, flags...), t: t, dir: t.TempDir()}
	setAll := func(validators []devnet.Validator, old, setting string) {
		for _, v := range validators {
			text, err := os.ReadFile(c.Dir.ValidatorConfig(v.ID))
			check(t, cmp.Or(err, os.WriteFile(c.Dir.ValidatorConfig(v.ID), []byte(strings.Replace(string(text), old, setting, 1)), 0o600)))
		}
	}
	c.Stop()
	setAll(c.Validators[7:], "# archives = []", "archives = [0, 1, 2, 3, 4, 5, 6]")
	setAll(c.Validators[7:], "# segment_kib = 0", "segment_kib = 64")
	c.Resume()
	l := startLoad(t, c.Network)
	l.auditor = founder
	pruned := l.position()
	c.awaitDropping(c.Validators[7:])
	l.finish()
	c.Stop()

	c.Network = e2e.StartIn(t, c.Dir, []string{e2e.Binary(t)}, "--gateways", "1", "--keep", "1s", "--protocol", "3")
	c.enact(c.approve("switch", "--protocol", fmt.Sprint(ledger.LatestProtocol)), func() {})
	c.awaitAll(c.Validators, "drop a block", func(s node.Status) bool { return s.Coded.Dropped > 0 })
	var coded struct{ Position uint64 }
	c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m", "--json").Must(t).JSON(t, &coded)
	height := c.standing(0).Height
	c.awaitAll(c.Validators, "drop the transfer's block", func(s node.Status) bool { return s.Coded.Dropped > height })

	// Archives 5 and 6 begin to prune. Five are too few for the blocks that are not coded, however many hold shares.
	removal := c.approve("removal", "--remove", "16")
	for _, id := range []ledger.ValidatorID{5, 6} {
		c.restartWith(id, "retention.archives=0,1")
	}
	c.awaitAll(c.Validators, "be complete", isComplete)
	c.refused(removal, founding.ErrLoss)
	c.KillAll()
	c.Wipe(&c.Validators[6].Process, &c.Validators[7].Process, &c.Gateways[0].Process)
	c.Resume()
	c.awaitAll(c.Validators, "be complete", isComplete)
	c.enact(removal, func() {})
	c.Wipe(&c.Validators[16].Process)
	c.verifyReceipt(pruned)
	c.verifyReceipt(coded.Position)
	c.Run("audit", "--validator", "6").Must(t)
}
