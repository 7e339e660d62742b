package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/client/diskindex"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/load"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// connectTimeout bounds the time for clients to learn their keys and take their generations.
const connectTimeout = 10 * time.Minute

// Target is a test network, and the ways into it.
type Target struct {
	Dir     devnet.Dir
	Genesis *ledger.Genesis
	// Senders is filled by UseLibrary or UseGateways.
	Senders []Sender
	// Holds, if it is set before that, makes each sender accept the holds that are payable to its processor, and
	// answer for a hold only once that has been accepted.
	Holds bool
	// AnswerAfter is how long a payee then waits before it accepts.
	AnswerAfter time.Duration

	// Portable, likewise, makes each sender answer only once it has the transfer's receipt, and verifies a sample of those.
	Portable bool

	outsider  *outsider  // nil unless Portable is set
	testimony *testimony // nil unless UseMessages has made the senders
	fleet     []devnet.Validator
	clients   []*client.Client
	gateway   *api.Caller // any one
}

// OpenTarget reads the network in a folder.
func OpenTarget(d devnet.Dir) (*Target, error) {
	genesis, err := d.ReadGenesis()
	if err != nil {
		return nil, err
	}
	plan, err := d.ReadPlan()
	if err != nil {
		return nil, err
	}
	return &Target{Dir: d, Genesis: genesis, fleet: plan.Fleet()}, nil
}

// Share names one of several load hosts.
type Share struct{ Host, Hosts int }

// UnmarshalText reads "host/hosts", where the first host is 0.
func (s *Share) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &s.Host, &s.Hosts); err != nil || s.Host < 0 || s.Host >= s.Hosts ||
		s.Hosts > ledger.MaxProcessors {
		return fmt.Errorf("%q is not I/N, with I from 0 to N-1", text)
	}
	return nil
}

// UseLibrary opens a client for each of a share of the processors, and returns when all of them are
// their processors' writers. Keys are indexed under indexDir, or in memory if that is empty.
func (t *Target) UseLibrary(ctx context.Context, share Share, indexDir string, warnings io.Writer) error {
	t.Senders = make([]Sender, len(t.Genesis.Processors))
	logger := slog.New(slog.NewTextHandler(warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
	t.bringOutsider(warnings)
	anchor := t.Dir.Trust(t.Genesis).Anchor()
	for _, p := range load.Share(len(t.Senders), share.Host, share.Hosts) {
		key, err := config.LoadLongTermKey(t.Dir.ProcessorKey(p), config.Processor)
		if err != nil {
			return err
		}
		options := client.Options{Genesis: t.Genesis, Processor: p, Key: key, Landmark: anchor, Logger: logger.With("processor", p)}
		if indexDir != "" {
			dir := filepath.Join(indexDir, fmt.Sprint("processor-", p))
			index, err := diskindex.Open(dir, diskindex.Options{Network: t.Genesis.Hash(), Processor: p, Logger: options.Logger})
			if err != nil {
				return err
			}
			options.Index = index
		}
		holds := newHoldSender(p, t.AnswerAfter)
		if t.Holds {
			options.RawFeed = true // it reads no returns
			options.Feed = func(news *client.News) error {
				news.Each(holds.see)
				return nil
			}
		}
		c, err := client.Open(options)
		if err != nil {
			return err
		}
		t.Senders[p], t.clients = c, append(t.clients, c)
		if t.Portable {
			prover := startProver(ctx, t.outsider, receiptsFrom(c))
			t.Senders[p] = &portableSender{Sender: c, prover: prover, picker: picker{outsider: t.outsider}}
			holds.proveWith(prover)
		}
		if t.Holds {
			holds.Sender, t.Senders[p] = t.Senders[p], holds
			holds.accept = func(ctx context.Context, entries []ledger.Entry) bool {
				_, err := c.Commit(ctx, entries...)
				return err == nil || errors.Is(err, client.ErrClosed)
			}
			go holds.run(ctx)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	errs := make(chan error, len(t.clients))
	for _, c := range t.clients {
		go func() { errs <- c.Acquire(ctx) }()
	}
	for range t.clients {
		if err := <-errs; err != nil {
			return fmt.Errorf("connecting to the network in %s: %w", t.Dir, err)
		}
	}
	return nil
}

// UseGateways sends through the gateways of a running local network, until ctx ends.
func (t *Target) UseGateways(ctx context.Context, share Share, warnings io.Writer) error {
	manifest, err := t.Dir.ReadManifest()
	if err != nil {
		return err
	}
	if len(manifest.Gateways) == 0 {
		return fmt.Errorf("the network in %s has no gateways", t.Dir)
	}
	if t.Holds && len(manifest.Gateways) < len(t.Genesis.Processors) {
		return fmt.Errorf("every processor must accept holds, but only %d have a gateway", len(manifest.Gateways))
	}
	t.Senders = make([]Sender, len(manifest.Gateways))
	t.bringOutsider(warnings)
	for _, p := range load.Share(len(t.Senders), share.Host, share.Hosts) {
		sender := newGatewaySender(ctx, manifest.Gateways[p].URL, manifest.Gateways[p].Token, warnings)
		t.Senders[p], sender.picker.outsider = sender, t.outsider
		if !t.Holds {
			continue
		}
		var status api.Health
		if err := sender.caller.Get(ctx, "/v1/status", &status); err != nil {
			return err
		}
		holds := newHoldSender(p, t.AnswerAfter)
		holds.Sender, holds.accept, t.Senders[p], t.gateway = sender, sender.accept, holds, sender.caller
		if t.Portable {
			holds.proveWith(startProver(ctx, t.outsider, sender.receiptsAt))
		}
		go holds.run(ctx)
		go sender.follow(status.EventPosition, holds.see)
	}
	return nil
}

func (t *Target) bringOutsider(warnings io.Writer) {
	if t.Portable {
		t.outsider = &outsider{trust: t.Dir.Trust(t.Genesis), warnings: warnings}
	}
}

// Verified returns how many receipts have been verified offline.
func (t *Target) Verified() uint64 {
	if t.outsider == nil {
		return 0
	}
	return t.outsider.verified.Load()
}

// Generate returns the senders' part of a profile.
func (t *Target) Generate(profile load.Profile) (load.Source, error) {
	var accounts []uint32
	var mine []ledger.ProcessorID
	for p, processor := range t.Genesis.Processors {
		if accounts = append(accounts, processor.Accounts); processor.Accounts < 2 {
			return nil, fmt.Errorf("generated load needs two accounts for each processor, and processor %d has %d", p, processor.Accounts)
		}
		if p < len(t.Senders) && t.Senders[p] != nil {
			mine = append(mine, ledger.ProcessorID(p))
		}
	}
	return load.NewGenerator(profile, accounts, len(t.Senders), mine), nil
}

// Epoch returns the highest epoch that a client has verified or, with no clients, asks any validator.
func (t *Target) Epoch(ctx context.Context) (epoch uint64, ok bool) {
	for _, c := range t.clients {
		epoch, ok = max(epoch, c.Progress().Epoch), true
	}
	if ok {
		return epoch, true
	}
	status, err := devnet.Status(ctx, t.fleet[rand.IntN(len(t.fleet))].StatusURL)
	if err != nil || !status.Current {
		return 0, false
	}
	return status.Epoch, true
}

// Close stops the clients.
func (t *Target) Close() (err error) {
	for _, c := range t.clients {
		err = errors.Join(err, c.Close())
	}
	t.clients = nil
	return err
}
