// Package connlimit bounds the connections that anyone may open to an HTTP server.
//
// One more closes that which has been quiet for longest. If it had to wait instead, a stranger could keep
// everyone out by holding connections open.
package connlimit

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"time"
)

// List is a server's connections. It is safe for concurrent use.
type List struct {
	limit int

	mu     sync.Mutex
	order  list.List // of stranger, the quietest first
	places map[net.Conn]*list.Element
	rush   patience
}

type stranger struct {
	net.Conn
	came time.Time
}

// New returns a list that keeps at most limit connections open.
func New(limit int) *List {
	return &List{limit: limit, places: map[net.Conn]*list.Element{}, rush: newPatience()}
}

// Note is for http.Server.ConnState.
func (l *List) Note(c net.Conn, state http.ConnState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch place := l.places[c]; {
	case state == http.StateNew:
		l.places[c] = l.order.PushBack(stranger{c, time.Now()})
	case state == http.StateClosed:
		l.remove(c)
	case place != nil:
		l.order.MoveToBack(place)
	}
	if len(l.places) > l.limit {
		quietest := l.order.Front().Value.(stranger).Conn
		l.remove(quietest)
		go quietest.Close() // TLS may wait to say goodbye
	}
}

// Excuse takes a connection off the list for good, since it has shown a credential.
func (l *List) Excuse(c net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.places[c] != nil {
		l.rush.reward()
	}
	l.remove(c)
}

// Len returns the number of connections on the list.
func (l *List) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.places)
}

func (l *List) remove(c net.Conn) {
	if place := l.places[c]; place != nil {
		l.order.Remove(place)
		delete(l.places, c)
	}
}
