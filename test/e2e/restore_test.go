//go:build long

package e2e

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/big"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/stamp"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/ledger"
)

var (
	restoreAccounts = flag.Int("accounts", 6_000_000, "accounts, each with a full profile, that BenchmarkRestore fetches")
	restoreProfiled = flag.Int("profiled", 60, "how many of the 60 processors have profiles, for a disk that cannot hold all")
	restoreSources  = flag.String("sources", "", "a folder, ideally on another device, for the disks that BenchmarkRestore reads")
)

func TestEmptyValidatorFetchesImportedProfiles(t *testing.T) {
	t.Parallel()
	Admit(t)
	r := prepareRestore(t, t.TempDir(), restoreShape{processors: 3, profiled: 3, accounts: 10_000, epochRounds: 20})
	untilItRestores(r.Network, r.target, func() {
		r.fetch(Patience)
		r.verify()
	})
}

// untilItRestores wipes a validator and calls refill, which starts and checks it, until it has restored a checkpoint.
// A replay may rightly finish before the restoration begins. It must pass the checks too, but does not count.
func untilItRestores(n *Network, v *devnet.Validator, refill func()) {
	n.t.Helper()
	for range 4 {
		n.Wipe(&v.Process)
		if refill(); logged(v, "restore_done") > 0 {
			return
		}
	}
	n.t.Fatal("it replayed the log each time, which shows nothing")
}

// BenchmarkRestore times one empty validator fetching the whole state from three others, all real
// processes, and then a plain copy of the same files through one TLS connection to the same disk. It
// needs 270 bytes an account for the sources, which share their files, and as much again for the target.
//
//	go test -tags long ./test/e2e -run '^$' -bench Restore -benchtime 1x -timeout 1h -accounts 150000000
func BenchmarkRestore(b *testing.B) {
	sources := b.TempDir()
	if *restoreSources != "" {
		var err error
		sources, err = os.MkdirTemp(*restoreSources, "tidewater-sources-")
		noError(b, err)
		b.Cleanup(func() { os.RemoveAll(sources) })
	}
	r := prepareRestore(b, sources, restoreShape{processors: 60, profiled: min(*restoreProfiled, 60), accounts: uint32(*restoreAccounts / 60), epochRounds: 300})
	voting, profiles, complete, peak := r.fetch(time.Hour)
	r.Kill(r.Processes()...)
	if r.verify(); logged(r.target, "restore_done") == 0 {
		b.Fatal("the validator did not restore a checkpoint")
	}
	noError(b, os.RemoveAll(r.target.DataDir))
	size, plain := r.plainCopy()
	for unit, value := range map[string]float64{
		"ns/op": 0, "GB": float64(size) / 1e9, "s-to-voting": voting.Seconds(), "s-to-profiles": profiles.Seconds(), "s-to-complete": complete.Seconds(),
		"s-plain-copy": plain.Seconds(), "x-plain-copy": complete.Seconds() / plain.Seconds(), "peak-MiB": float64(peak) / (1 << 20),
	} {
		b.ReportMetric(value, unit)
	}
}

type restoreShape struct {
	processors, profiled int
	accounts             uint32 // of each processor
	epochRounds          uint64
}

// restoring is a network of four whose last validator has not started yet.
type restoring struct {
	*Network
	keys     *testnet.Network
	original string // the disk that the sources began with
	target   *devnet.Validator
}

// importProfiles gives every account a random profile, and returns each processor's hashes.
func importProfiles(t testing.TB, disk *store.Store, processors int, accounts uint32) [][]canon.Hash {
	hashes, cores := make([][]canon.Hash, processors), make(chan struct{}, min(8, runtime.NumCPU()))
	var workers sync.WaitGroup
	for p := range hashes {
		workers.Go(func() {
			cores <- struct{}{}
			defer func() { <-cores }()
			for id := (wire.PageID{Book: uint16(ledger.ProcessorID(p).Book())}); id.First() < accounts; id.Number++ {
				page := devnet.ProfilePage(id, accounts, ledger.MaxProfile)
				hashes[p] = append(hashes[p], page.Hash())
				if err := disk.Keep(catchup.Keep{Pages: []*wire.Page{page}}); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	workers.Wait()
	return hashes
}

// writeHistory seals a log that is long enough for a validator to prefer its checkpoint to replaying it.
func writeHistory(t testing.TB, disk *store.Store, keys *testnet.Network, accounts uint64) {
	sealer := keys.Sealer()
	sealer.Start = time.Now().Add(-24 * time.Hour)
	traffic := sealer.Traffic(1)
	for _, block := range sealer.Blocks {
		noError(t, disk.Append(&wal.Sealed{Block: block}))
	}
	for far := 8*accounts>>20 + 2*keys.Genesis.Params.EpochRounds; sealer.State.Head().Header.Checkpoint.Height <= far; {
		c := sealer.Commit(testnet.Content{Bundles: traffic.Transfers(1, 100)})
		noError(t, errors.Join(disk.Append(&wal.Sealed{Block: c.Block}), disk.Keep(catchup.Keep{Committed: []chain.Committed{c}})))
	}
}

func prepareRestore(t testing.TB, sources string, shape restoreShape) *restoring {
	r := &restoring{Network: &Network{t: t, Manifest: new(devnet.Manifest)}, original: filepath.Join(sources, "original")}
	noError(t, store.Create(r.original, store.Options{}))
	disk, err := store.Open(r.original, store.Options{})
	noError(t, err)
	hashes, home := importProfiles(t, disk, shape.profiled, shape.accounts), t.TempDir()
	addresses, err := devnet.ClaimPorts(devnet.Dir(t.TempDir()), 8)
	noError(t, err)
	r.keys = testnet.New(testnet.Shape{
		Committees: 1, Processors: shape.processors, Accounts: shape.accounts, EpochRounds: shape.epochRounds, BLS: true,
		Edit: func(g *ledger.Genesis) {
			for p := range hashes {
				g.Processors[p].Profiles = hashes[p]
			}
			for id := range g.Validators {
				g.Validators[id].Address = addresses[id]
			}
		},
	})
	writeHistory(t, disk, r.keys, uint64(shape.processors)*uint64(shape.accounts))
	noError(t, errors.Join(disk.Close(), config.WriteGenesis(filepath.Join(home, "genesis.json"), r.keys.Genesis)))
	Run(t, "anchor", "--genesis", filepath.Join(home, "genesis.json"), "--from", filepath.Join(home, "genesis.json"), "--vouch").Must(t)

	for id := range r.keys.Genesis.Validators {
		path, seed := filepath.Join(home, fmt.Sprint(id)), r.keys.VoteSeed(id)
		key := config.NewKey(config.Validator)
		key.Seed, key.VoteSeed = r.keys.Identities[id][:32], seed[:]
		node := config.Node{
			ID: ledger.ValidatorID(id), Genesis: filepath.Join(home, "genesis.json"), Key: path + ".key", DataDir: path + ".data", HTTP: addresses[4+id],
			WaiveSilent: true, // no processor runs here
		}
		if id < 3 {
			node.DataDir = filepath.Join(sources, fmt.Sprint(id))
			own := t.TempDir() // the votes of a folder that names no owner are not trusted
			noError(t, errors.Join(linkDisk(r.original, node.DataDir), store.Create(own, store.Options{Owner: &node.ID})))
			mark, err := os.ReadFile(filepath.Join(own, "validator"))
			noError(t, errors.Join(err, os.WriteFile(filepath.Join(node.DataDir, "validator"), mark, 0o600)))
			noError(t, stamp.Adopt(node.DataDir, node.ID)) // or it counts as a copy, since its files are younger than its blocks
		}
		noError(t, errors.Join(key.Write(node.Key), node.Write(path+".toml")))
		r.Validators = append(r.Validators, devnet.Validator{
			ID: node.ID, StatusURL: "http://" + node.HTTP + "/status",
			Process: devnet.Process{DataDir: node.DataDir, Command: []string{Binary(t), "node", "--config", path + ".toml"}, Log: path + ".log"},
		})
	}
	r.target = &r.Validators[3]
	t.Cleanup(func() {
		if r.Kill(r.Processes()...); t.Failed() || testing.Verbose() {
			log, _ := os.ReadFile(r.target.Log)
			t.Log(tail(string(log), 40))
		}
	})
	for id := range 3 {
		r.Restart(&r.Validators[id].Process)
	}
	for id := range 3 {
		Eventually(t, "the sources to vote", func() bool { return replicaStatus(&r.Validators[id]).Voting })
	}
	return r
}

// linkDisk makes a disk that shares the files of another. A store never changes those that it has finished.
func linkDisk(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if target := to + strings.TrimPrefix(path, from); err == nil && entry.IsDir() {
			return os.Mkdir(target, 0o700)
		} else if err == nil && entry.Name() != "lock" && !strings.HasPrefix(entry.Name(), "0000000000-") { // under the protocol's mark, its votes would need an owner
			return os.Link(path, target)
		}
		return err
	})
}

// replicaStatus is the zero status if the validator does not answer.
func replicaStatus(v *devnet.Validator) (status catchup.Status) {
	if response, err := (&http.Client{Timeout: 5 * time.Second}).Get(v.StatusURL); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&status)
	}
	return status
}

// fetch starts the target on an empty disk. It is complete when it has the whole log as well as the
// profiles, has synced them and has stopped.
func (r *restoring) fetch(limit time.Duration) (voting, profiles, complete time.Duration, peakBytes int64) {
	began := time.Now()
	r.Restart(&r.target.Process)
	for status := (catchup.Status{}); !status.Voting || !status.Complete; time.Sleep(20 * time.Millisecond) {
		if status = replicaStatus(r.target); status.Voting {
			voting = cmp.Or(voting, time.Since(began))
		}
		if status.MissingPages > 0 {
			profiles = time.Since(began)
		}
		if time.Since(began) > limit || !devnet.Alive(r.target.PID) {
			r.t.Fatalf("after %v: %+v", time.Since(began), status)
		}
	}
	memory, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.target.PID))
	if _, line, found := strings.Cut(string(memory), "VmHWM:"); found {
		_, _ = fmt.Sscan(line, &peakBytes)
	}
	r.End(syscall.SIGTERM, &r.target.Process)
	complete = time.Since(began)
	return voting, profiles, complete, peakBytes << 10
}

// verify reads the target's disk back: every page's hash, and about 200 pages in full.
func (r *restoring) verify() {
	disk, err := store.Open(r.target.DataDir, store.Options{})
	noError(r.t, err)
	defer disk.Close()
	state, live, err := disk.Load(r.keys.Roster, r.keys.Scheme)
	if noError(r.t, err); len(disk.Holes()) > 0 || state.Height() != live.Height {
		r.t.Fatalf("holes %v; the state is at %d of %d", disk.Holes(), state.Height(), live.Height)
	}
	for p, processor := range r.keys.Genesis.Processors {
		for number, hash := range processor.Profiles {
			id := wire.PageID{Book: uint16(ledger.ProcessorID(p).Book()), Number: uint32(number)}
			if disk.PageHash(id) != hash {
				r.t.Fatalf("page %v is missing", id)
			}
			if rand.IntN(len(r.keys.Processors)*len(processor.Profiles)) < 200 {
				want := devnet.ProfilePage(id, processor.Accounts, ledger.MaxProfile).Profiles
				if got, err := disk.Page(id, len(want)); err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
					r.t.Fatalf("page %v is wrong: %v", id, err)
				}
			}
		}
	}
}

// plainCopy sends the profiles, the log and the newest checkpoint to one file, and syncs it once.
func (r *restoring) plainCopy() (size int64, took time.Duration) {
	var paths []string
	for _, pattern := range []string{"profiles/*", "log/*", "checkpoints/*.chunks"} {
		found, _ := filepath.Glob(filepath.Join(r.original, pattern))
		if strings.HasPrefix(pattern, "checkpoints") {
			found = found[len(found)-1:]
		}
		paths = append(paths, found...)
	}
	key := ed25519.PrivateKey(r.keys.Identities[0][:])
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"source"}, NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	noError(r.t, err)
	certificate, err := x509.ParseCertificate(der)
	noError(r.t, err)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}})
	noError(r.t, err)
	defer listener.Close()
	sent := make(chan error, 1)
	go func() { sent <- sendFiles(listener, paths) }()

	began := time.Now()
	connection, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{RootCAs: roots, ServerName: "source"})
	noError(r.t, err)
	defer connection.Close()
	file, err := os.Create(r.target.DataDir + ".copy")
	noError(r.t, err)
	defer file.Close()
	size, err = io.Copy(file, connection)
	noError(r.t, errors.Join(err, file.Sync(), <-sent))
	return size, time.Since(began)
}

func sendFiles(listener net.Listener, paths []string) error {
	connection, err := listener.Accept()
	if err != nil {
		return err
	}
	defer connection.Close()
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		_, err = io.Copy(connection, file)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}
