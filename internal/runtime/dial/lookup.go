package dial

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// maxLookUps is the system's own, and one for each server that resolv.conf can name.
	maxLookUps = 1 + 3
	// lateAfter is when a look-up is logged although it may yet succeed, since its caller may give up first.
	lateAfter = 2 * time.Second
)

var errPassedOver = errors.New("this name server has been asked already")

// answer is how a look-up ended.
type answer struct {
	found      []net.IPAddr
	err        error
	passedOver []string
}

// lookUp returns a host's addresses. Only the system's own look-up can say that there are none: a later server may be a public one,
// which does not know the names that a slow first one does.
func (d *Dialer) lookUp(ctx context.Context, host string) ([]net.IPAddr, error) {
	defer time.AfterFunc(lateAfter, func() { d.warn(&d.late, "DNS is slow to answer", "name", host) }).Stop()
	var sent queries
	first, _ := race(ctx, maxLookUps, func(ctx context.Context, i int) (answer, error) { // attempt 0 never fails
		a := answer{passedOver: sent.unanswered()}
		resolver := net.Resolver{PreferGo: i > 0, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
			if slices.Contains(a.passedOver, server) {
				return nil, errPassedOver
			}
			sent.add(query{server, ctx.Err})
			return new(net.Dialer).DialContext(ctx, network, server)
		}}
		if a.found, a.err = resolver.LookupIPAddr(ctx, host); i == 0 {
			return a, nil
		}
		return a, a.err
	}, func(answer) {})
	if first.err != nil && ctx.Err() == nil {
		d.warn(&d.fails, "a DNS look-up failed", "name", host, "error", first.err)
	} else if len(first.passedOver) > 0 {
		d.warn(&d.detour, "a DNS server is slow or down, so another was asked", "name", host, "servers", first.passedOver)
	}
	return first.found, first.err
}

// query is a question to a name server. The resolver ends its context when it stops waiting for the reply.
type query struct {
	server string
	ended  func() error
}

// queries are those that the rival look-ups of one name have sent.
type queries struct {
	mu  sync.Mutex
	all []query
}

func (q *queries) add(sent query) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.all = append(q.all, sent)
}

// unanswered returns the servers that are being waited for.
func (q *queries) unanswered() (servers []string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, sent := range q.all {
		if sent.ended() == nil && !slices.Contains(servers, sent.server) {
			servers = append(servers, sent.server)
		}
	}
	return servers
}
