package rotation

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/hsm"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/forms"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Service answers requests to rotate the key.
type Service struct {
	*view.View
	KeyFile *KeyFile
}

// Rotate begins a rotation, or joins the one with the same key.
func (s *Service) Rotate(ctx context.Context, in *call.Upload) (*call.Answer[api.Result], error) {
	request, p := admission.Receive(ctx, in, forms.ReadOnlyKey)
	if p != nil {
		return nil, p
	}
	key := request.Key
	reply := func(result api.Result) *call.Answer[api.Result] {
		result.KeyAsGiven = request.KeyAsGiven
		return &call.Answer[api.Result]{Body: result}
	}
	overtime, deadline, cancel := s.Overtime(ctx)
	defer cancel()
	if err := s.Client.Refusal(overtime, deadline, ledger.Entry{Key: key}); err != nil { // before a file is made for it
		return nil, err
	}
	if err := admission.Submitting(ctx, ledger.Entry{Kind: ledger.Rotate, Key: key}); err != nil {
		return nil, err
	}
	r, err := s.KeyFile.join(ctx, key, false)
	if err != nil {
		return nil, err
	}
	repeat := r != nil
	if r == nil {
		// A repeat of an earlier rotation must not make a fresh key, which would be other contents.
		logged, err := s.Client.Receipt(ctx, key)
		switch {
		case err == nil:
			return reply(s.pastRotation(ctx, key, logged)), nil
		case errors.Is(err, client.ErrPending): // that is said without asking the log, which may have revoked the token
			if err := s.CatchUp(ctx); err != nil {
				return nil, err
			}
		case !errors.Is(err, client.ErrNotFound):
			return nil, err
		}
		if r, err = s.KeyFile.join(ctx, key, true); err != nil {
			return nil, err
		}
	}
	select {
	case <-ctx.Done():
		return reply(api.Result{Key: key, Status: api.Pending}), nil
	case <-r.done:
		if errors.Is(r.err, errOvertaken) { // it may have posted before that
			logged, err := s.Client.Receipt(ctx, key)
			if errors.Is(err, client.ErrNotFound) {
				return nil, api.Problemf(api.InvalidParameter, "%v; send it again to replace the present key", r.err)
			} else if err != nil {
				return reply(api.Result{Key: key, Status: api.Pending}), nil // a refusal would say that it has not
			}
			return reply(s.pastRotation(ctx, key, logged)), nil
		}
		if r.err != nil { // any other refusal would say that nothing will come of it
			return nil, api.Problemf(api.Internal, "the rotation has begun, and is not finished: %v; "+
				"send the same to this gateway again, or its next start will finish it", r.err)
		}
		result := s.ResultOf(ledger.Rotate, r.result)
		if result.Posted() {
			memo, err := r.secret.Memo()
			if err != nil || repeat && !s.confirmRotation(ctx) {
				return reply(api.Result{Key: key, Status: api.Pending}), nil
			}
			result.PublicKey = &r.next
			if !slices.Contains(s.Client.Roster().MemoKeys(s.Processor), memo.Public()) {
				result.MemoKey = memo.Public()
			}
		}
		return reply(result), nil
	}
}

// pastRotation answers a rotation whose key is logged already.
func (s *Service) pastRotation(ctx context.Context, key ledger.Key, logged *proof.Receipt) api.Result {
	if logged.Entry.Kind != ledger.Rotate {
		return api.Result{Key: key, Status: api.Conflict}
	}
	result := api.Result{
		Key: key, Status: api.Committed, Position: logged.Position, Outcome: logged.Outcome.String(), Time: call.TimeOf(logged.Time),
	}
	if result.Posted() {
		if !s.confirmRotation(ctx) || s.Client.AwaitSettled(ctx, logged.Time) != nil {
			return api.Result{Key: key, Status: api.Pending}
		}
		result.PublicKey, result.MemoKey = (*keys.Public)(logged.Entry.Body), logged.Entry.NextMemoKey()
	}
	return result
}

// confirmRotation reports whether a repeat may be called posted. The key file of a gateway that says so is copied over all
// others, so it must have the present key. And whoever logged the rotation may have died before taking the next generation.
// Until someone does, a key that the old one granted still signs payments.
func (s *Service) confirmRotation(ctx context.Context) bool {
	if !s.holdsLoggedKey(ctx) {
		return false
	}
	if file := s.KeyFile.file; !hsm.IsURI(file) && !holds(file, s.Client.Progress().Key) {
		s.Logger.Error("the key file does not hold the key that the log has, so a repeated rotation stays pending; "+
			"repeat any later one that is unfinished, or put the present key back before this gateway stops", "file", file)
		return false
	}
	return s.Client.Acquire(ctx) == nil
}

// holdsLoggedKey reports whether a seal that is younger than the call gives the processor a key that this gateway has in
// memory. It may have missed a later rotation.
func (s *Service) holdsLoggedKey(ctx context.Context) bool {
	var random [16]byte
	_, _ = rand.Read(random[:]) // it never fails
	now, _ := s.Client.LogTime()
	for ; ctx.Err() == nil; time.Sleep(roomEvery) {
		// Only the lookup of a key that is not logged waits for the present.
		if _, err := s.Client.Lookup(ctx, ledger.DatedKey(now, random)); !isBusy(err) {
			return errors.Is(err, client.ErrNotFound) && !s.Client.KeyReplaced()
		}
	}
	return false
}
