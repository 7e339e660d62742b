package messages

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
)

// A gateway that is behind the log encrypts nothing, since a memo key may have been replaced meanwhile. So a message whose wait
// ends in a stall is queued here, and not in the client.

// backlog holds one copy of each such message, by its hash.
type backlog struct {
	sync.Mutex
	waiting map[[sha256.Size]byte]func()
}

// requestBytes is about what a queued message keeps besides its body.
const requestBytes = 4096

// mayEncrypt reports whether the gateway knows the present memo keys by the end of the wait. If not, the message is to be queued.
func (x *exchange) mayEncrypt(ctx context.Context) bool {
	x.tooFarBehind = x.Client.AwaitPresentMemoKeys(ctx) != nil
	return !x.tooFarBehind
}

// submittable returns those of some payments or returns that are to be submitted now. Copies of logged ones wait for no stall.
func (x *exchange) submittable(ctx, overtime context.Context, indexes []int) []int {
	atOnce, cancel := context.WithCancel(ctx)
	cancel()
	if x.Client.AwaitPresentMemoKeys(atOnce) == nil {
		return indexes
	}
	_, _ = x.recall(overtime, indexes) // after an error, all count as new
	var fresh []int
	for _, i := range indexes {
		if x.outcomes[i].Status == client.Pending {
			fresh = append(fresh, i)
		}
	}
	if len(fresh) == 0 || !x.mayEncrypt(ctx) {
		return nil
	}
	return fresh
}

// queue takes a message again once the gateway has caught up, as of the same time, unless its token has been revoked by then. Until
// then it counts against that token. Its final statuses stand, and so does PDNG if there is no room.
func (s *Service) queue(r *http.Request, data []byte, now time.Time, told []iso20022.Status) {
	who, size, name := admission.ShareOf(r), int64(len(data)+requestBytes), sha256.Sum256(data)
	s.backlog.Lock()
	defer s.backlog.Unlock()
	if s.backlog.waiting[name] != nil || who.Take(admission.QueuedBytes, size) != nil {
		return
	}
	if s.backlog.waiting == nil {
		s.backlog.waiting = map[[sha256.Size]byte]func(){}
		go s.drain()
	}
	s.backlog.waiting[name] = func() {
		defer who.GiveBack(admission.QueuedBytes, size)
		ctx, cancel := context.WithTimeout(call.Begin(context.WithoutCancel(r.Context())), s.MaxLag())
		defer cancel()
		message, err := s.parse(ctx, who, data, now)
		if err != nil || admission.Authorize(r, tokens.Pay) != nil {
			return
		}
		x := s.exchangeOf(ctx, message)
		for i := range told {
			if told[i].Final() {
				x.statuses[i] = told[i]
			}
		}
		_ = x.take(ctx, message.Family) // its sender learns the statuses by sending it again
	}
}

func (s *Service) drain() {
	for {
		err := s.Client.AwaitPresentMemoKeys(context.Background())
		if err == nil || errors.Is(err, client.ErrClosed) {
			break
		}
		time.Sleep(view.RecheckEvery)
	}
	s.backlog.Lock()
	defer s.backlog.Unlock()
	for _, take := range s.backlog.waiting {
		go take()
	}
	s.backlog.waiting = nil
}
