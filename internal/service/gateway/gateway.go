// Package gateway serves one processor's view of the ledger as JSON over HTTP.
//
// All that makes a payment safe is in the client library: the index of keys, the one writer, verified
// answers. A gateway adds manners (tokens, checks of input, deadlines, clear errors) and a history of events.
// Its disk is only a cache of the log, so a gateway may start with an empty or an old one, and several may
// run at once.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/client/diskindex"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Bounds on what callers can make a gateway hold. Beyond them, the answer is 429.
const (
	DefaultMaxPending = 1 << 19 // entries accepted and not yet committed
	maxConnections    = 1 << 16 // or fewer, by the limit on descriptors
	maxStrangers      = 4096    // connections that have shown no token; beyond this one, the quietest is closed
	maxUploads        = 128     // bodies of one token that are being read
	maxMessageBytes   = 1 << 26 // of one token's messages in ISO 20022, until they are answered
	maxReceipts       = 64      // that validators are being asked for on behalf of one token
	maxReads          = 4096    // as many as the client takes
	maxStreams        = 512     // of events
)

const (
	readTimeout  = 30 * time.Second
	writeTimeout = 3 * time.Minute // longer than readTimeout and the longest wait together
	stopTimeout  = 2 * time.Second
)

// Config says whom a gateway serves.
type Config struct {
	Genesis   *ledger.Genesis
	Processor ledger.ProcessorID // or ledger.Authority
	// KeyFile holds the processor's long-term key. A rotation replaces it, so it needs a writable folder.
	// It may also be a PKCS#11 URI, and the key can then not be rotated.
	KeyFile string
	// FormerKeyFiles hold keys that amendments have replaced. They sign and encrypt nothing, and only read the memos of their time.
	FormerKeyFiles []string
	// TokenFile says who may call. The gateway takes up changes of it while it runs.
	TokenFile string
	DataDir   string
	// Addresses are as in client.Options.
	Addresses map[ledger.ValidatorID]string
	// Horizon, if not zero, bounds DataDir: keys and events are kept only for so long. See client.Options.
	Horizon time.Duration
	// Pace says how much may gather in memory before it is saved in DataDir. The defaults suit any load.
	Pace diskindex.Pace
	// Certificate, if not nil, turns TLS on.
	// It is off by default: see --tls-cert in cmd/tidewater/gateway.go.
	Certificate *tls.Certificate
	// Standby leaves the generation with whoever has it until this gateway is given work.
	// It is off by default: see --standby in cmd/tidewater/gateway.go.
	Standby    bool
	MaxPending int
	Logger     *slog.Logger
}

type gateway struct {
	Config
	network   canon.Hash
	scheme    iso20022.Scheme
	memoKey   *keys.MemoPrivate
	client    *client.Client
	history   *history.Store
	rotations *rotations
	metrics   *metrics
	tokens    *tokens.Set
	callers   *callers
	keyError  atomic.Pointer[error] // set while validators refuse the key
	keyGood   keyGood

	formerMemoKeys []*keys.MemoPrivate

	running sync.RWMutex // each handler holds it for reading
}

// Run serves on the listener until ctx ends or the gateway's disk fails.
func Run(ctx context.Context, c Config, listener net.Listener) (err error) {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	g := &gateway{Config: c, network: c.Genesis.Hash(), scheme: iso20022.SchemeOf(c.Genesis)}
	g.tokens, err = tokens.Open(c.TokenFile)
	if err != nil {
		return fmt.Errorf("the token file: %w", err)
	}
	key, err := config.LoadLongTermKey(c.KeyFile, config.Processor)
	if err != nil {
		return err
	}
	g.memoKey, err = key.Memo()
	if err != nil {
		return fmt.Errorf("deriving the memo key: %w", err)
	}
	for _, file := range c.FormerKeyFiles {
		former, err := loadMemoKey(file)
		if err != nil {
			return fmt.Errorf("a former key: %w", err)
		}
		g.formerMemoKeys = append(g.formerMemoKeys, former)
	}
	g.rotations = &rotations{file: c.KeyFile, first: key, log: c.Logger}
	if target, err := filepath.EvalSymlinks(c.KeyFile); err == nil { // or a rotation would replace only the link
		g.rotations.file = target
	}
	rotation, next, err := g.rotations.unfinished()
	if err != nil {
		return err
	}
	g.history, err = history.Open(filepath.Join(c.DataDir, "history"),
		history.Options{Genesis: c.Genesis, Processor: c.Processor, Horizon: c.Horizon, Pace: c.Pace, Logger: c.Logger})
	if err != nil {
		return fmt.Errorf("opening the history of events: %w", err)
	}
	defer func() { err = errors.Join(err, g.history.Close()) }()
	index, err := diskindex.Open(filepath.Join(c.DataDir, "keys"),
		diskindex.Options{Network: g.network, Processor: c.Processor, Horizon: c.Horizon, Pace: c.Pace, Logger: c.Logger})
	if err != nil {
		return err
	}
	landmark := g.loadLandmark()
	g.client, err = client.Open(client.Options{
		Genesis: c.Genesis, Processor: c.Processor, Key: watched(key, c.Logger), NextKey: next, Landmark: landmark,
		Index: index, MaxPending: cmp.Or(c.MaxPending, DefaultMaxPending), Accounts: true, Addresses: c.Addresses,
		Feed: g.history.Append, FeedFrom: g.history.Cursor(), Horizon: c.Horizon, FeedMaySkip: true, OutliveKey: true,
		AcceptAmendmentRisks: true, // each request must accept them for itself
		Logger:               c.Logger,
	})
	if err != nil {
		return errors.Join(err, index.Close())
	}
	defer func() { err = errors.Join(err, g.client.Close()) }()

	defer g.keepLandmark(landmark)()

	g.keyGood.set(true)
	g.metrics = newMetrics(g)
	g.rotations.client = g.client
	if next != nil {
		g.rotations.run(rotation, next)
	}
	if !c.Standby {
		go g.client.Acquire(ctx) //nolint:errcheck // it only saves the first transfer from doing so
	}
	limit := connectionLimit()
	g.callers = newCallers(g.tokens, limit, g.noteBehind)
	return g.serve(ctx, netutil.LimitListener(listener, limit))
}

// serve returns only once no handler runs, since they use the stores.
func (g *gateway) serve(ctx context.Context, listener net.Listener) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	server := &http.Server{
		Handler: g.handler(), BaseContext: func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: readTimeout, WriteTimeout: writeTimeout,
		IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		ErrorLog: slog.NewLogLogger(g.Logger.Handler(), slog.LevelWarn),
		ConnState: func(c net.Conn, state http.ConnState) {
			c.(*headConn).note(state)
			g.callers.note(c, state)
		},
		ConnContext: func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
	}
	if g.Certificate != nil {
		// Only HTTP/1 has one request on a connection, so that a bound on connections bounds all that they hold.
		listener = tls.NewListener(listener, &tls.Config{
			Certificates: []tls.Certificate{*g.Certificate}, MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"},
		})
	}
	go g.watch(ctx)
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(headListener{listener}) }()
	select {
	case err = <-failed:
	case <-g.client.Done():
	case <-ctx.Done():
	}
	cancel() // whoever waits is told "pending", and streams end
	grace, stop := context.WithTimeout(context.Background(), stopTimeout)
	defer stop()
	if server.Shutdown(grace) != nil {
		err = errors.Join(err, server.Close())
	}
	g.running.Lock() // for good
	return err
}
