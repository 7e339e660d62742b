package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAPollGoesToTheCommitteeAndEachPledgeComesBackOnce(t *testing.T) {
	f := start(t, Options{})
	f.puppet.current.Store(true)
	f.commit(testnet.Content{})
	fellows := (&head{epoch: f.sealer.State.Epoch()}).fellows(0)
	fellow, client := f.connect(f.Identities[fellows[0]]), f.connect(f.Processors[0])
	outsider := ledger.ValidatorID(1)
	for slices.Contains(fellows, outsider) {
		outsider++
	}
	stranger := f.connect(f.Identities[outsider])

	poll := &wire.Poll{Nonce: ledger.Nonce{1}, Roster: f.Roster.Hash}
	client.Send(&wire.Poll{Nonce: ledger.Nonce{2}, Roster: canon.Hash{1}}, 0) // which gets no pledge
	if own := ask[*wire.Pledge](client, poll); own.Nonce != poll.Nonce || !f.setup.Secrets.Public().Verify(poll.Digest(), own.Signature) {
		t.Fatalf("its own pledge is %+v", own)
	}
	if passed := next[*wire.Poll](fellow); *passed != *poll {
		t.Fatalf("its committee is sent %+v", passed)
	}

	// A validator's own poll is answered in order, so it shows that what came before has been handled. It goes no further.
	stranger.Send(&wire.Pledge{Nonce: poll.Nonce, Validator: outsider}, 0)
	stranger.Send(&wire.Pledge{Nonce: poll.Nonce, Validator: fellows[0]}, 0)
	ask[*wire.Pledge](stranger, poll)
	pledge := &wire.Pledge{Nonce: poll.Nonce, Validator: fellows[0], Signature: f.Identities[fellows[0]].Sign(poll.Digest())}
	fellow.Send(&wire.Pledge{Validator: fellows[0]}, 0)
	fellow.Send(pledge, 0)
	fellow.Send(pledge, 0)
	ask[*wire.Pledge](fellow, poll)
	if got := next[*wire.Pledge](client); *got != *pledge {
		t.Errorf("the client is sent %+v", got)
	}
	if got := ask[*wire.Pledge](client, poll); got.Validator != 0 {
		t.Errorf("the client is also sent %+v", got)
	}
}

// A processor decides how many polls an honest validator passes on, and how many pledges come too late. Votes share their connection.
func TestOnlyAFloodOfPollsOrPledgesPausesAValidatorsConnection(t *testing.T) {
	state := testnet.New(testnet.Shape{}).Sealer().State
	synctest.Test(t, func(t *testing.T) {
		n, fellow := &node{feed: &feed{head: &head{books: state.Books()}}}, wire.ToValidator(1)
		pausedBy := func(polls int) time.Duration {
			began := time.Now()
			for range polls {
				n.receive(fellow, &wire.Poll{}, 0)
				n.receive(fellow, &wire.Pledge{Validator: 1}, 0)
			}
			return time.Since(began)
		}
		if paused := pausedBy(quotaBurst / passWork); paused > 0 {
			t.Errorf("what an honest validator may send at once goes unread for %v", paused)
		}
		if paused := pausedBy(1000); paused < 1000*breather {
			t.Errorf("a flood goes unread for only %v", paused)
		}
	})
}
