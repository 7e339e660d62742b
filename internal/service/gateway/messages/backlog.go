package messages

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
)

// A gateway that is behind the log encrypts nothing, since a memo key may have been replaced meanwhile. So a message whose wait
// ends in a stall is queued here, and not in the client. So is one whose wait ends before its tagger's deposit is logged.

// requestBytes is about what a queued message keeps besides its body.
const requestBytes = 4096

// mayEncrypt reports whether the gateway knows the present memo keys by the end of the wait. If not, some sound transactions are to be queued.
func (x *exchange) mayEncrypt(ctx context.Context, sound []int) bool {
	if x.Client.AwaitPresentMemoKeys(ctx) != nil {
		x.postponed = sound
	}
	return len(x.postponed) == 0
}

// submittable returns those of the sound transactions that are to be submitted now. Copies of logged ones wait for no stall, and no deposit.
func (x *exchange) submittable(ctx context.Context, sound []int) []int {
	atOnce, cancel := context.WithCancel(ctx)
	cancel()
	overtime, _ := x.overtime(ctx)
	if len(sound) > 0 && x.Client.AwaitPresentMemoKeys(atOnce) == nil {
		if logged, err := x.escrow.Deposit(overtime); logged || err != nil { // log gives the error
			return sound
		}
	}
	_ = x.lookUp(ctx, sound, nil) // after an error, all count as new
	fresh := x.needing(submitItself)
	if len(fresh) == 0 || !x.mayEncrypt(ctx, fresh) {
		return nil
	}
	if errors.Is(x.escrow.AwaitDeposit(overtime), context.DeadlineExceeded) {
		x.postponed = fresh
		return nil
	}
	return fresh
}

// queued is a message of which some transactions wait. The others are never submitted from here, since another gateway may reject them meanwhile.
type queued struct {
	request *http.Request
	data    []byte
	now     time.Time
	waiting []int
	under   canon.Hash // the log's incarnation when it came
}

// queuedName lets a token queue only one copy of a message.
type queuedName struct {
	who *admission.Share
	sum canon.Hash
}

// queue takes a message again once the gateway has caught up, as of the same time, unless its token has been revoked by then. Until
// then it counts against that token. If there is no room, PDNG stands. So it does after a restart order, which may have given up another gateway's rejection.
func (s *Service) queue(q *queued) {
	who, size := admission.ShareOf(q.request), int64(len(q.data)+requestBytes)
	name := queuedName{who, canon.Sum("queued-message", q.data, fmt.Append(nil, q.waiting))}
	if who.Take(admission.QueuedBytes, size) != nil {
		return
	}
	if _, again := s.backlog.LoadOrStore(name, true); again {
		who.GiveBack(admission.QueuedBytes, size)
		return
	}
	go func() {
		defer who.GiveBack(admission.QueuedBytes, size)
		defer s.backlog.Delete(name)
		ctx := call.Begin(context.WithoutCancel(q.request.Context()))
		_ = who.Await(ctx, admission.DrainedBytes, size) // only the end of the context could refuse it
		defer who.GiveBack(admission.DrainedBytes, size)
		for s.retake(ctx, q) {
			time.Sleep(view.RecheckEvery)
		}
	}()
}

// retake submits a queued message once the log moves, and reports whether that has to be tried again. Its sender learns the statuses by sending it again.
func (s *Service) retake(ctx context.Context, q *queued) (again bool) {
	if err := s.Client.AwaitPresentMemoKeys(ctx); err != nil {
		return !errors.Is(err, client.ErrClosed)
	} else if s.Client.Roster().Incarnation() != q.under {
		return false
	}
	message, err := s.parse(ctx, admission.ShareOf(q.request), q.data, q.now)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, s.MaxLag())
		defer cancel()
		waiting := make([]iso20022.Transaction, len(q.waiting))
		for n, i := range q.waiting {
			waiting[n] = message.Transactions[i]
		}
		x := s.exchangeOf(ctx, &iso20022.Message{Family: message.Family, Transactions: waiting}, false)
		x.queued = true
		if err = cmp.Or(x.take(ctx, message.Family), ctx.Err()); err == nil {
			return len(x.postponed) > 0
		}
	}
	if errors.Is(err, client.ErrClosed) || !call.ProblemOf(err).Passing() {
		s.Logger.Warn("a queued message is not submitted", "error", err)
		return false
	}
	return true
}
