package mesh

import (
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A connection has the latest version of messages that both sides speak. The two are of no use to each other if there is none, or
// if one does not know the protocol that is in force for the other. Then the dialler hangs up, and nobody is shunned.
//
// A program that is too old cannot check the header that would prove it so, and one validator's word must not stop it. It
// stops on the word of more validators than may lie, and each that says so makes it ask a few others.

const (
	// noVersion is the last that every program offers, so that any two can finish a handshake, and tell each other why it is useless.
	noVersion = 0
	// witnessMemory is how long a validator's word counts. Its program may be rolled back.
	witnessMemory = time.Minute
	// askedPerWitness is small enough that liars, who are under a third, cannot keep the asking going.
	askedPerWitness = 2
)

var errOldPeer = errors.New("the peer's program is too old")

// protocolName is the TLS protocol name of a version of messages. It binds the handshake to one network.
func protocolName(network canon.Hash, version uint8) string {
	return fmt.Sprintf("tidewater/%d/%x", version, network[:])
}

// protocolNames returns what to offer, best first.
func protocolNames(network canon.Hash, speaks wire.Versions) (names []string) {
	for version := speaks.Latest; version >= speaks.Oldest; version-- {
		names = append(names, protocolName(network, version))
	}
	return append(names, protocolName(network, noVersion))
}

// versionNamed returns the version in one of those names.
func versionNamed(name string) (version uint8, err error) {
	_, err = fmt.Sscanf(name, "tidewater/%d/", &version)
	return version, err
}

// explainHandshake says what it means that the other side knew none of the names.
func explainHandshake(err error) error {
	const noApplicationProtocol = tls.AlertError(120)
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Err.Error() == noApplicationProtocol.Error() {
		return fmt.Errorf("%w to agree on a version of messages, or is of another network", errOldPeer)
	}
	return err
}

// checkVersions reports why a connection that this side has dialled is of no use.
func (h *hub) checkVersions(c *conn) error {
	theirs, inForce := c.welcome, h.ownRoster().Protocol
	switch {
	case c.version == noVersion:
		older := errOldPeer
		if theirs.speaks.Latest > h.speaks.Latest {
			older = ledger.ErrOutdated
		}
		return fmt.Errorf("%w: the peer's messages are of %v, and this program's of %v", older, theirs.speaks, h.speaks)
	case h.validates && theirs.latest < inForce && inForce <= ledger.LatestProtocol:
		return fmt.Errorf("%w for protocol %d, and knows none after %d", errOldPeer, inForce, theirs.latest)
	}
	return theirs.inForce.Check()
}

// witnesses are the validators that have lately shown this program something too new for it.
type witnesses struct {
	mu      sync.Mutex
	heard   map[wire.Peer]time.Time
	repeats rate.Sometimes
	verdict sync.Once
}

// add returns how many there are with this one, and whether it is new.
func (w *witnesses) add(peer wire.Peer) (count int, isNew bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.heard, func(_ wire.Peer, at time.Time) bool { return time.Since(at) > witnessMemory })
	_, known := w.heard[peer]
	w.heard[peer] = time.Now()
	return len(w.heard), !known
}

// noteMismatch takes the error that ended a dial of a validator, or a connection with one.
func (h *hub) noteMismatch(peer wire.Peer, err error) {
	tooOld := errors.Is(err, ledger.ErrOutdated)
	if tooOld || errors.Is(err, errOldPeer) {
		h.complain(peer, err)
	}
	if !tooOld {
		return
	}
	fleet := len(h.ownRoster().Fleet)
	if h.later != nil && len(h.later.Amendments) > len(h.ownRoster().Amendments) {
		fleet = max(fleet, len(h.later.Fleet))
	}
	switch count, isNew := h.witnesses.add(peer); {
	case count > ledger.Faults(fleet):
		h.witnesses.verdict.Do(func() {
			if h.outdated != nil {
				h.outdated(fmt.Errorf("%w (%d validators say so)", err, count))
			}
		})
	case isNew:
		h.askOthers()
	default:
		h.witnesses.repeats.Do(h.askOthers)
	}
}

// askOthers dials a few validators that have not been heard from. A connected one shows what is too new as soon as it is used.
func (h *hub) askOthers() {
	h.witnesses.mu.Lock()
	known := maps.Clone(h.witnesses.heard)
	h.witnesses.mu.Unlock()
	var others []wire.Peer
	h.mu.Lock()
	for c, l := range h.conns {
		known[l.peer] = c.since
	}
	for _, peer := range h.members {
		if _, ok := known[peer]; !ok && peer.Role == wire.Validator {
			others = append(others, peer)
		}
	}
	h.mu.Unlock()
	for _, i := range rand.Perm(len(others))[:min(askedPerWitness, len(others))] {
		if l := h.linkTo(others[i]); l != nil {
			go func() {
				if c, err := h.dial(l.peer); err == nil {
					h.attach(l, c)
				}
			}()
		}
	}
}

// unreadable returns the error for a frame that does not decode. Only a validator has cause to send what is too new.
func unreadable(from wire.Peer, err error) error {
	if outdated := new(ledger.UnknownProtocol); from.Role == wire.Validator && errors.As(err, outdated) {
		return *outdated
	}
	return fmt.Errorf("%w: %w", errAbuse, err)
}
