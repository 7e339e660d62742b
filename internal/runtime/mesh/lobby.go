package mesh

import (
	"cmp"
	"errors"
	"hash/maphash"
	"maps"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/internal/runtime/connlimit"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// maxHandshakes bounds the connections that have not proved a key. A whole fleet may dial at once.
	maxHandshakes = 1024
	// A member's host may ask for this many handshakes a second, after a first 2×maxHandshakes.
	memberRate = 200
	// All other hosts share these allowances, which together come to half of one thread's threadRate.
	// A member at a new address needs only one handshake of them.
	strangerAllowances, strangerRate, strangerBurst = 64, 4, 32
	// threadRate is how many handshakes a second are answered in all, for each thread, after a first
	// maxHandshakes. The rest wait, since their arithmetic would be taken from the validator's loop.
	threadRate = 512
)

var errRationed = errors.New("too many handshakes from one host")

// lobby holds the connections that have not proved a key. When it is full, one of them is closed,
// so strangers who hold connections open cannot keep anyone else out.
type lobby struct {
	mu     sync.Mutex
	byHost map[netip.Addr][]net.Conn
	count  int
	// Hosts share a fixed number of allowances, by a secret hash, so that no number of them uses more memory.
	seed       maphash.Seed
	allowances [strangerAllowances]*rate.Limiter
	// The host from which a key was last proved, or else where the roster puts it, has an allowance of its own,
	// which strangers elsewhere cannot spend.
	lastHost map[keys.Public]netip.Addr
	own      map[netip.Addr]*rate.Limiter

	turn sync.Mutex // held by the one handshake that waits for pace
	pace *rate.Limiter
}

func newLobby() *lobby {
	l := &lobby{byHost: map[netip.Addr][]net.Conn{}, seed: maphash.MakeSeed()}
	l.lastHost, l.own = map[keys.Public]netip.Addr{}, map[netip.Addr]*rate.Limiter{}
	for i := range l.allowances {
		l.allowances[i] = rate.NewLimiter(strangerRate, strangerBurst)
	}
	l.pace = rate.NewLimiter(rate.Limit(threadRate*runtime.GOMAXPROCS(0)), maxHandshakes)
	return l
}

// expect recognizes the validators that have not connected yet, if the roster gives their addresses as numbers.
func (l *lobby) expect(roster *ledger.Roster) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range roster.Fleet {
		v := &roster.Validators[id]
		if address, err := netip.ParseAddrPort(v.Address); err == nil && !l.lastHost[v.Identity].IsValid() {
			l.place(v.Identity, connlimit.Host(address.Addr()))
		}
	}
}

// recognize notes that a key has been proved from a host.
func (l *lobby) recognize(key keys.Public, host netip.Addr) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.place(key, host)
}

func (l *lobby) place(key keys.Public, host netip.Addr) {
	old := l.lastHost[key]
	if l.lastHost[key] = host; l.own[host] == nil {
		l.own[host] = rate.NewLimiter(memberRate, 2*maxHandshakes)
	}
	if old.IsValid() && old != host && !slices.Contains(slices.Collect(maps.Values(l.lastHost)), old) {
		delete(l.own, old)
	}
}

func (l *lobby) allowanceOf(host netip.Addr) *rate.Limiter {
	return cmp.Or(l.own[host], l.allowances[maphash.Comparable(l.seed, host)%strangerAllowances])
}

// charge comes between a well-formed hello and the arithmetic of answering it, and waits for its turn.
func (l *lobby) charge(c net.Conn) error {
	l.mu.Lock()
	allowed := l.allowanceOf(hostOf(c)).Allow()
	l.mu.Unlock()
	if !allowed {
		return errRationed
	}
	l.turn.Lock()
	defer l.turn.Unlock()
	if !l.holds(c) { // those that lost their place meanwhile must not hold up the rest
		return net.ErrClosed
	}
	time.Sleep(l.pace.Reserve().Delay())
	return nil
}

func (l *lobby) holds(c net.Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Contains(l.byHost[hostOf(c)], c)
}

func hostOf(c net.Conn) netip.Addr { return connlimit.HostOf(c.RemoteAddr()) }

// enter turns away a host that has spent its allowance, before anything more is spent on it.
func (l *lobby) enter(c net.Conn) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.allowanceOf(hostOf(c)).Tokens() < 1 {
		return errRationed
	}
	l.byHost[hostOf(c)] = append(l.byHost[hostOf(c)], c)
	if l.count++; l.count <= maxHandshakes {
		return nil
	}
	loser := l.loser()
	_ = loser.Close()
	l.remove(loser)
	return nil
}

// loser returns the oldest connection of the host with the most. Members' hosts are spared while others have half of the lobby,
// since strangers with one connection at each of many hosts would leave a member with the most. They are spared no longer than
// that, or liars could keep out a member at a new address.
func (l *lobby) loser() net.Conn {
	var most, mostOfStrangers []net.Conn
	strangers := 0
	for host, waiting := range l.byHost {
		if len(waiting) > len(most) {
			most = waiting
		}
		if l.own[host] != nil {
			continue
		}
		if strangers += len(waiting); len(waiting) > len(mostOfStrangers) {
			mostOfStrangers = waiting
		}
	}
	if strangers > maxHandshakes/2 {
		return mostOfStrangers[0]
	}
	return most[0]
}

func (l *lobby) leave(c net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(c)
}

func (l *lobby) remove(c net.Conn) {
	host := hostOf(c)
	i := slices.Index(l.byHost[host], c)
	if i < 0 {
		return
	}
	l.count--
	if l.byHost[host] = slices.Delete(l.byHost[host], i, i+1); len(l.byHost[host]) == 0 {
		delete(l.byHost, host)
	}
}
