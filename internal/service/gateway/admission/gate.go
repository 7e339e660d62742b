// Package admission decides who may call a gateway, and shares the gateway out among its callers.
//
// A connection carries one request at a time, and belongs to the token that it showed last, or else to a stranger.
// Strangers have a room of their own. All that a token may hold is in one table of Limits.
package admission

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/certificate"
	"github.com/tidewater-ledger/tidewater/internal/runtime/connlimit"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/accesslog"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	maxConnections = 1 << 16 // or fewer, by the limit on descriptors
	maxStrangers   = 4096    // connections that have shown no token; beyond this one, the quietest is closed

	// A gateway that starts or takes over gets all of its callers' connections at once, and they are strangers until they are read. So
	// each gets rushGrace to show a token, and later ones wait to be accepted.
	rushGrace = 2 * time.Second
)

// ConnectionLimit leaves descriptors for the data folder, the token file and the validators.
func ConnectionLimit() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return maxConnections
	}
	return int(min(maxConnections, files.Cur-files.Cur/8))
}

// caller is one token, and what it has open.
type caller struct {
	grant *tokens.Grant
	*Share
	gate   *Gate
	limits *api.TokenLimits // of grant; they never change
}

// visit is a connection that has shown a token.
type visit struct {
	*caller
	cancel context.CancelFunc // of its request; nil between requests
	stay   *stay              // likewise
}

// Gate is safe for concurrent use.
type Gate struct {
	tokens      *tokens.Set
	pool        *Pool
	strangers   *connlimit.List
	handshakes  *connlimit.Handshakes
	findHold    HoldFinder
	noteBehind  func(*api.Problem) *api.Problem
	authorities *certificate.Authorities // nil unless callers need certificates

	mu      sync.Mutex
	byToken map[[sha256.Size]byte]*caller
	visits  map[net.Conn]*visit // of every open connection; nil for a stranger's
}

// NewGate returns a gate for a server that accepts up to limit connections. Its refusals pass through noteBehind.
func NewGate(set *tokens.Set, limit int, noteBehind func(*api.Problem) *api.Problem) *Gate {
	strangers := min(maxStrangers, limit/4)
	return &Gate{
		tokens: set, strangers: connlimit.New(strangers), handshakes: connlimit.NewHandshakes(), noteBehind: noteBehind,
		// One place stays empty, since a stranger's connection is closed only once another has been accepted.
		pool:    NewPool(defaultLimits(limit - strangers - 1)),
		byToken: map[[sha256.Size]byte]*caller{}, visits: map[net.Conn]*visit{},
	}
}

// Follow has the bounds on bytes follow how many the log can carry at a time, which Client.Carrying gives. Call it before serving.
func (g *Gate) Follow(carrying func() int64) { g.pool.carrying = carrying }

// Note is for http.Server.ConnState.
func (g *Gate) Note(c net.Conn, state http.ConnState) {
	if state == http.StateNew {
		g.strangers.AwaitRoom(rushGrace)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if state == http.StateNew {
		g.visits[c] = nil
	} else if state == http.StateClosed {
		g.disown(c)
		delete(g.visits, c)
	}
	g.strangers.Note(c, state)
}

// Ration makes strangers wait their turn for the costly part of a TLS handshake. The listener must be one of Watch.
func (g *Gate) Ration(settings *tls.Config) {
	settings.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, g.handshakes.Await(watchedUnder(hello.Conn).open, hello.Conn.RemoteAddr())
	}
}

func (g *Gate) disown(c net.Conn) {
	if v := g.visits[c]; v != nil {
		v.GiveBack(Connections, 1)
		g.visits[c] = nil
	}
}

// The keys of a request's connection and of its caller, in its context.
type (
	connKey   struct{}
	callerKey struct{}
)

// ConnContext is for http.Server.ConnContext.
func ConnContext(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(context.WithValue(ctx, peerKey{}, &peer{Conn: c}), connKey{}, c)
}

func callerOf(r *http.Request) *caller { return r.Context().Value(callerKey{}).(*caller) }

// ShareOf returns the share of the token that a gate has admitted a request for.
func ShareOf(r *http.Request) *Share { return callerOf(r).Share }

// TokenOf returns that token's ID.
func TokenOf(r *http.Request) ledger.User { return callerOf(r).backlog.User }

// Serve passes on a request that has a token, if that token has room for it.
func (g *Gate) Serve(w http.ResponseWriter, r *http.Request, next http.HandlerFunc) {
	client, p := g.checkCertificate(r)
	if p != nil {
		w.Header().Set("Connection", "close")
		call.Refuse(w, p)
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	v, token, p := g.admit(r, cancel)
	accesslog.Caller(ctx, token, client)
	if p != nil {
		if p.Code == api.Overloaded {
			w.Header().Set("Connection", "close")
		}
		call.Refuse(w, g.noteBehind(p))
		return
	}
	defer g.leave(r.Context().Value(connKey{}).(net.Conn), v)
	asked := r
	ctx = context.WithValue(ctx, authorizerKey{}, authorizer(func(scope tokens.Scope) *api.Problem { return g.Authorize(asked, scope) }))
	ctx = context.WithValue(ctx, stayKey{}, v.stay)
	defer DropPage(ctx)
	submits := r.Method == http.MethodPost && !slices.Contains(api.ListPaths, r.URL.Path)
	ctx = call.Begin(v.charge(ctx, submits))
	r = r.WithContext(context.WithValue(ctx, callerKey{}, v.caller))
	if submits {
		next(w, r)
	} else {
		g.Using(Reads, w, r, func() { next(w, r) })
	}
}

// admit gives a request's connection to its token, which it names. The token is looked up under the lock, so a request is either refused
// here or found by Sweep.
func (g *Gate) admit(r *http.Request, cancel context.CancelFunc) (_ *visit, token string, _ *api.Problem) {
	g.mu.Lock()
	defer g.mu.Unlock()
	grant, p := g.findToken(r)
	if p != nil {
		return nil, "", p
	}
	who := g.byToken[grant.Hash]
	if who != nil && !grant.Limits.Equal(who.limits) {
		return nil, grant.Name, api.Problemf(api.Unavailable, "this token's limits are being changed; ask again")
	} else if who == nil {
		who = &caller{grant, g.pool.NewShare(grant.Name), g, grant.Limits}
		who.backlog.User, g.byToken[grant.Hash] = grant.ID(), who
	}
	c := r.Context().Value(connKey{}).(net.Conn)
	if v := g.visits[c]; v == nil || v.caller != who {
		if p := who.Take(Connections, 1); p != nil {
			p.RetryAfter = who.brake.retryAfter()
			return nil, grant.Name, p
		}
		g.disown(c)
		g.strangers.Excuse(c)
		g.handshakes.Befriend(c.RemoteAddr())
		g.visits[c] = &visit{caller: who}
	}
	g.visits[c].cancel, g.visits[c].stay = cancel, &stay{of: who.Share}
	return g.visits[c], grant.Name, nil
}

// leave ends a request. If Sweep has cut it off, its answer must not end in good order, or the caller would send
// another request on a connection that is about to close.
func (g *Gate) leave(c net.Conn, v *visit) {
	g.mu.Lock()
	v.cancel, v.stay = nil, nil
	cut := g.visits[c] != v
	g.mu.Unlock()
	if cut {
		_ = c.Close() // Sweep may have been first
	}
}

// Using holds a resource while serve runs, or refuses the request.
func (g *Gate) Using(what Resource, w http.ResponseWriter, r *http.Request, serve func()) {
	share := ShareOf(r)
	if p := share.Take(what, 1); p != nil {
		call.Refuse(w, g.noteBehind(Refusing(r.Context(), p)))
		return
	}
	defer share.GiveBack(what, 1)
	stayOf(r.Context()).hold(what)
	serve()
}

// Reload reads the token file again, and then sweeps. An unusable file revokes every token.
func (g *Gate) Reload() error {
	defer g.Sweep()
	return g.tokens.Reload()
}

// Sweep ends all that a token has open if it has been revoked or has lost a right. Its idle connections become
// strangers' and stay open, since a proxy may be about to use them for another token.
func (g *Gate) Sweep() {
	g.mu.Lock()
	defer g.mu.Unlock()
	before := len(g.byToken)
	for hash, who := range g.byToken {
		if now := g.tokens.ByHash(hash); now == nil || !now.Limits.Equal(who.limits) ||
			slices.ContainsFunc(who.grant.Scopes, func(s tokens.Scope) bool { return !now.Allows(s) }) {
			who.backlog.Withdraw()
			delete(g.byToken, hash)
		} else {
			who.grant = now
		}
	}
	if len(g.byToken) == before {
		return
	}
	for c, v := range g.visits {
		if v == nil || g.byToken[v.grant.Hash] == v.caller {
			continue
		}
		g.disown(c)
		g.strangers.Note(c, http.StateNew)
		if v.cancel != nil {
			v.cancel()
			go c.Close() // TLS may wait to say goodbye
		}
	}
}
