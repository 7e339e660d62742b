package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/connlimit"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
)

// This file shares a gateway out among its callers. A connection carries one request at a time, and belongs to the token
// that it showed last, or else to a stranger. Strangers have a room of their own. Of everything else, a token may have only
// as much as remains free, so no one token keeps the others out.

// resource is something of which the tokens together have only so many.
type resource int

const (
	connections resource = iota
	reads
	streams
	resources
)

var resourceNames = [resources]string{"connections", "reads", "streams"}

// connectionLimit leaves descriptors for the data folder, the token file and the validators.
func connectionLimit() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return maxConnections
	}
	return int(min(maxConnections, files.Cur-files.Cur/8))
}

// caller is what one token has open.
type caller struct {
	grant    *tokens.Grant
	held     [resources]int
	uploads  *semaphore.Weighted
	messages *semaphore.Weighted // by their bytes
	parsers  *semaphore.Weighted // of those messages
	receipts client.ReceiptLine
	backlog  client.Backlog
}

// visit is a connection that has shown a token.
type visit struct {
	*caller
	cancel context.CancelFunc // of its request; nil between requests
}

// callers is safe for concurrent use.
type callers struct {
	tokens     *tokens.Set
	strangers  *connlimit.List
	noteBehind func(*api.Problem) *api.Problem

	mu      sync.Mutex
	free    [resources]int
	byToken map[[sha256.Size]byte]*caller
	visits  map[net.Conn]*visit // of every open connection; nil for a stranger's
}

func newCallers(set *tokens.Set, limit int, noteBehind func(*api.Problem) *api.Problem) *callers {
	strangers := min(maxStrangers, limit/4)
	return &callers{
		tokens: set, strangers: connlimit.New(strangers), noteBehind: noteBehind,
		// One place stays empty, since a stranger's connection is closed only once another has been accepted.
		free:    [resources]int{connections: limit - strangers - 1, reads: maxReads, streams: maxStreams},
		byToken: map[[sha256.Size]byte]*caller{}, visits: map[net.Conn]*visit{},
	}
}

// note is for http.Server.ConnState.
func (cs *callers) note(c net.Conn, state http.ConnState) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if state == http.StateNew {
		cs.visits[c] = nil
	} else if state == http.StateClosed {
		cs.disown(c)
		delete(cs.visits, c)
	}
	cs.strangers.Note(c, state)
}

func (cs *callers) disown(c net.Conn) {
	if v := cs.visits[c]; v != nil {
		cs.giveBack(v.caller, connections)
		cs.visits[c] = nil
	}
}

func (cs *callers) take(who *caller, what resource) *api.Problem {
	if who.held[what] >= cs.free[what] {
		return api.Problemf(api.Overloaded, "the token %s has %d %s open, which is its share; close some, or put more in fewer requests",
			who.grant.Name, who.held[what], resourceNames[what])
	}
	who.held[what]++
	cs.free[what]--
	return nil
}

func (cs *callers) giveBack(who *caller, what resource) {
	who.held[what]--
	cs.free[what]++
}

// The keys of a request's connection, of its caller, and of its context before any wait was added, in its context.
type (
	connKey   struct{}
	callerKey struct{}
	wholeKey  struct{}
)

// brokenOff returns an error if a request may submit no more, as when its token has been revoked. A request whose wait has run
// out still submits, and ctx.Err goes on naming the deadline, so that alone would hide a later revocation.
func brokenOff(ctx context.Context) error {
	if whole, found := ctx.Value(wholeKey{}).(context.Context); found && whole.Err() != nil {
		return whole.Err()
	}
	if err := ctx.Err(); errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// overtime is for a request that finds its key by passing those that are taken. That search starts afresh with each copy, so
// if it ended with the wait, a short wait would never submit anything. The context outlasts the wait by the time of a few
// seals, and is cancelled with the request. The deadline is the end of the wait, for client.CommitBy.
func (g *gateway) overtime(ctx context.Context) (_ context.Context, deadline time.Time, _ context.CancelFunc) {
	whole, found := ctx.Value(wholeKey{}).(context.Context)
	deadline, ends := ctx.Deadline()
	if !found || !ends || brokenOff(ctx) != nil {
		return ctx, time.Time{}, func() {}
	}
	longer, cancel := context.WithTimeout(context.WithValue(whole, wholeKey{}, whole), max(time.Until(deadline), 0)+g.maxLag()/5)
	stop := context.AfterFunc(ctx, func() {
		if brokenOff(ctx) != nil {
			cancel()
		}
	})
	return longer, deadline, func() { stop(); cancel() }
}

// searchEnded is for a loop that searches the history once for each of many items, under the context of overtime. Without it, the
// work would go on after its caller has left or been revoked. Nothing has been submitted when it returns an error.
func searchEnded(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return api.Problemf(api.Unavailable, "the history could not be searched within the wait; ask again with a longer one, or for less at once")
	}
	return ctx.Err()
}

func callerOf(r *http.Request) *caller { return r.Context().Value(callerKey{}).(*caller) }

// serve passes on a request that has a token, if that token has room for it.
func (cs *callers) serve(w http.ResponseWriter, r *http.Request, next http.HandlerFunc) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	v, p := cs.admit(r, cancel)
	if p != nil {
		if p.Code == api.Overloaded {
			w.Header().Set("Connection", "close")
		}
		refuse(w, cs.noteBehind(p))
		return
	}
	defer func() {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		v.cancel = nil
	}()
	ctx = client.WithBacklog(client.WithReceiptLine(ctx, v.receipts), &v.backlog)
	if r.Method == http.MethodPost {
		ctx = client.WithReadShare(ctx, readShare{cs, v.caller})
	}
	r = r.WithContext(context.WithValue(context.WithValue(ctx, wholeKey{}, ctx), callerKey{}, v.caller))
	if r.Method == http.MethodPost {
		next(w, r)
	} else {
		cs.using(reads, w, r, func() { next(w, r) })
	}
}

// readShare charges a submission for each read while that lasts. Any other request makes one at a time, and is charged for one
// throughout. A submission may make none or hundreds, and mostly waits for something else.
type readShare struct {
	*callers
	who *caller
}

func (s readShare) Take() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.take(s.who, reads) == nil
}

func (s readShare) GiveBack() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.giveBack(s.who, reads)
}

// admit gives a request's connection to its token. The token is looked up under the lock, so a request is either refused
// here or found by reload.
func (cs *callers) admit(r *http.Request, cancel context.CancelFunc) (*visit, *api.Problem) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	grant := cs.tokens.Find(r.Header.Get("Authorization"))
	if grant == nil {
		return nil, unauthenticated()
	}
	who := cs.byToken[grant.Hash]
	if who == nil {
		who = &caller{grant: grant, uploads: semaphore.NewWeighted(maxUploads), messages: semaphore.NewWeighted(maxMessageBytes)}
		who.receipts, who.parsers = make(client.ReceiptLine, maxReceipts), semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2)))
		cs.byToken[grant.Hash] = who
	}
	c := r.Context().Value(connKey{}).(net.Conn)
	if v := cs.visits[c]; v == nil || v.caller != who {
		if p := cs.take(who, connections); p != nil {
			return nil, p
		}
		cs.disown(c)
		cs.strangers.Excuse(c)
		cs.visits[c] = &visit{caller: who}
	}
	cs.visits[c].cancel = cancel
	return cs.visits[c], nil
}

// using holds a resource while serve runs, or refuses the request.
func (cs *callers) using(what resource, w http.ResponseWriter, r *http.Request, serve func()) {
	cs.mu.Lock()
	p := cs.take(callerOf(r), what)
	cs.mu.Unlock()
	if p != nil {
		refuse(w, cs.noteBehind(p))
		return
	}
	defer func() {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		cs.giveBack(callerOf(r), what)
	}()
	serve()
}

// reload reads the token file again, and ends all that a token has open if it has been revoked or has lost a scope. Its
// idle connections become strangers' and stay open, since a proxy may be about to use them for another token.
func (cs *callers) reload() error {
	if err := cs.tokens.Reload(); err != nil {
		return err
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	before := len(cs.byToken)
	for hash, who := range cs.byToken {
		if now := cs.tokens.ByHash(hash); now == nil || slices.ContainsFunc(who.grant.Scopes, func(s tokens.Scope) bool { return !now.Allows(s) }) {
			delete(cs.byToken, hash)
		} else {
			who.grant = now
		}
	}
	if len(cs.byToken) == before {
		return nil
	}
	for c, v := range cs.visits {
		if v == nil || cs.byToken[v.grant.Hash] == v.caller {
			continue
		}
		cs.disown(c)
		cs.strangers.Note(c, http.StateNew)
		if v.cancel != nil {
			v.cancel()
			go c.Close() // TLS may wait to say goodbye
		}
	}
	return nil
}
