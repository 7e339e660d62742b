package devnet

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func fullSpread(seed string) Spread {
	s := Spread{PerHost: 4, Seed: seed, Founded: time.Unix(1_800_000_000, 0), Shape: Shape{
		Committees: new(int64(32)), CommitteeSize: new(int64(30)), Processors: new(int64(60)), Accounts: new(int64(150_000_001)),
	}}
	for host := range 240 {
		s.Hosts += fmt.Sprintf("host%d region%d\n", host, host%4)
	}
	return s
}

func found(t *testing.T, s Spread, host string) (Dir, *ledger.Genesis) {
	t.Helper()
	d := Dir(t.TempDir())
	if err := s.Found(d, host); err != nil {
		t.Fatal(err)
	}
	g, err := d.ReadGenesis()
	if err != nil {
		t.Fatal(err)
	}
	return d, g
}

func TestHostsFoundOneNetworkApart(t *testing.T) {
	d, g := found(t, fullSpread("a"), "host7")
	if _, same := found(t, fullSpread("a"), ""); same.Hash() != g.Hash() {
		t.Error("two hosts founded different networks")
	}
	if _, other := found(t, fullSpread("b"), ""); other.Validators[0].Identity == g.Validators[0].Identity {
		t.Error("the seed makes no difference")
	}
	if group, err := d.Group(); err != nil || len(group) != 4 || group[0].ID != 28 || !exists(d.ValidatorKey(28)) || exists(d.ValidatorKey(27)) {
		t.Errorf("the host has %+v, error %v", group, err)
	}
	counts := map[string]int{}
	for _, v := range g.Validators {
		counts[fmt.Sprint("operator ", v.Operator, " in ", v.Region)]++
	}
	for where, count := range counts {
		if count != 4 {
			t.Errorf("%s has %d validators", where, count)
		}
	}
	if err := fullSpread("a").Shape.Matches(g); err != nil || g.Processors[0].Accounts != 2_500_001 || g.Processors[59].Accounts != 2_500_000 {
		t.Errorf("the accounts are not split evenly, or: %v", err)
	}
	if err := (Shape{Epoch: new(3 * time.Second)}).Matches(g); !errors.Is(err, ErrShape) {
		t.Errorf("another epoch gave %v", err)
	}
}

func TestAHostsFileMayEndItsLinesInAnyWay(t *testing.T) {
	for _, end := range []string{"\r\n", "\r"} {
		hosts := "# name region" + end + "a east" + end + "b west" + end
		if _, g := found(t, Spread{Hosts: hosts, PerHost: 2, Shape: Shape{Committees: new(int64(1)), CommitteeSize: new(int64(4))}}, "b"); len(g.Validators) != 4 {
			t.Errorf("with %q there are %d validators", end, len(g.Validators))
		}
	}
}

func TestAShapeSetsTheQuotaOfWork(t *testing.T) {
	shape := Shape{Committees: new(int64(1)), CommitteeSize: new(int64(4)), BatchWork: new(int64(8 << 20))}
	_, g := found(t, Spread{Hosts: "a east", PerHost: 4, Shape: shape}, "a")
	if g.Quota.BatchWork != 8<<20 {
		t.Errorf("the quota is %d", g.Quota.BatchWork)
	}
	if err := (Shape{BatchWork: new(int64(1 << 20))}).Matches(g); !errors.Is(err, ErrShape) {
		t.Errorf("another quota gave %v", err)
	}
}

func TestEveryAccountIsFoundedWithAProfile(t *testing.T) {
	const accounts, size = ledger.ProfilePage + 5, 7 // of each processor, and of each profile
	s := Spread{Hosts: "a east", PerHost: 4, Shape: Shape{
		Committees: new(int64(1)), CommitteeSize: new(int64(4)), Processors: new(int64(2)),
		Accounts: new(int64(2 * accounts)), ProfileBytes: new(int64(size)),
	}}
	d, g := found(t, s, "a")
	if _, same := found(t, s, ""); same.Hash() != g.Hash() {
		t.Error("a host without validators founded another network")
	}
	if err, other := s.Shape.Matches(g), (Shape{ProfileBytes: new(int64(8))}).Matches(g); err != nil || !errors.Is(other, ErrShape) {
		t.Errorf("the same size gave %v, and another gave %v", err, other)
	}
	disk, err := store.Open(d.ValidatorData(3), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	if _, live, err := disk.Load(ledger.NewRoster(g), keys.BLS); err != nil || live.Floor == nil {
		t.Fatalf("the write-ahead log is %+v, error %v", live, err)
	}
	distinct := map[string]bool{}
	for p := range g.Processors {
		for id := firstPage(p); id.First() < accounts; id.Number++ {
			profiles, err := disk.Page(id, int(min(accounts-id.First(), ledger.ProfilePage))) // which compares it with genesis
			for _, profile := range profiles {
				distinct[string(profile)] = true
			}
			if err != nil || slices.ContainsFunc(profiles, func(profile []byte) bool { return len(profile) != size }) {
				t.Errorf("page %v has a profile of another size, or: %v", id, err)
			}
		}
	}
	if len(distinct) != 2*accounts {
		t.Errorf("%d different profiles", len(distinct))
	}
}

func TestProfilesThatCannotFitAreRefused(t *testing.T) {
	s := Spread{Hosts: "a east", PerHost: 4, Shape: Shape{
		Committees: new(int64(1)), CommitteeSize: new(int64(4)), Processors: new(int64(256)),
		Accounts: new(int64(256 * ledger.MaxAccounts)), ProfileBytes: new(int64(1)), // 70 TB
	}}
	if err := s.Found(Dir(t.TempDir()), "a"); !errors.Is(err, ErrShape) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyAnUnfinishedFoundingIsCleared(t *testing.T) {
	small := Spread{Hosts: "a east", PerHost: 4, Shape: Shape{Committees: new(int64(1)), CommitteeSize: new(int64(4))}}
	d, _ := found(t, small, "a")
	if small.Found(d, "a") == nil {
		t.Error("a network was founded over another")
	}
	if os.Remove(d.Genesis()); small.Found(d, "a") == nil || !exists(d.ValidatorData(0)) {
		t.Error("a ledger that had lost its genesis was replaced")
	}
	if err := errors.Join(os.WriteFile(d.unfinished(), nil, 0o644), small.Found(d, "a")); err != nil {
		t.Error(err)
	}
}

func TestPortsStayClaimedWhileIdle(t *testing.T) {
	var all []string
	for range 4 { // enough for random choices to collide
		ports, err := ClaimPorts(Dir(t.TempDir()), 1000)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, ports...)
	}
	if slices.Sort(all); len(slices.Compact(all)) != 4000 {
		t.Error("a port was given out twice")
	}
}

func TestPaceLeavesHalfTheMachine(t *testing.T) {
	got := []time.Duration{paceFor(28, 32), paceFor(120, 32), paceFor(28, 2), paceFor(960, 32)}
	if want := []time.Duration{50 * time.Millisecond, 50 * time.Millisecond, 75 * time.Millisecond, 175 * time.Millisecond}; !slices.Equal(got, want) {
		t.Errorf("rounds of %v, not %v", got, want)
	}
}

// The genesis was made by the program of ce3d5c5.
func TestAnOlderLedgerIsRefusedAndLeftAlone(t *testing.T) {
	d := Dir(t.TempDir())
	if err := errors.Join(os.CopyFS(string(d), os.DirFS("testdata/older")), os.WriteFile(d.manifest(), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	_, err := Start(t.Context(), Options{Dir: d})
	if err == nil || !strings.Contains(err.Error(), "version 2, but this program reads version 3") {
		t.Errorf("starting it gave %v", err)
	}
	if files, _ := os.ReadDir(string(d)); len(files) != 2 || !exists(d.manifest()) {
		t.Errorf("the folder was changed, and now has %v", files)
	}
}
