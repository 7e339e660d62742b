package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// usedBy returns a fleet of four whose log has a bundle of each of the first few of 64 processors.
func usedBy(processors int, protocol ledger.Protocol) *testnet.Sealer {
	fleet := testnet.New(testnet.Shape{Committees: 1, Size: 4, Processors: 64, EpochRounds: 3000, Protocol: protocol}).Sealer()
	fleet.Seal()
	for p := range ledger.ProcessorID(processors) {
		fleet.Seal(fleet.Network.Writer(p, 1).Swap)
	}
	return fleet
}

// afterLoss starts a validator, and then has the fleet seal blocks that it lacks. It returns the last seal too.
func afterLoss(t *testing.T, fleet *testnet.Sealer) (*trial, *proof.Sealed) {
	s := restarted(t, fleet, 3)
	for range 5 {
		fleet.Seal()
	}
	return s, fleet.State.Head()
}

// word is that of someone who is so many blocks ahead of the validator, and has the same time.
func (s *trial) word(ahead uint64) *wire.Observation {
	h := &s.state.Head().Header
	return &wire.Observation{Nonce: s.config.Nonce, Clock: s.now.UnixNano(), Height: h.Height + ahead, Position: h.Position, Time: h.Time + int64(ahead)}
}

// say has the processors from one until before another give the same word.
func (s *trial) say(from, until uint16, m *wire.Observation) {
	for p := from; p < until; p++ {
		s.Receive(s.now, wire.Peer{Role: wire.Processor, ID: p}, m)
	}
}

// Its disk, its clock and all that validators tell it are as after a blackout.
func TestAMachineThatWasSetBackDoesNotResumeWithoutAWitness(t *testing.T) {
	s, last := afterLoss(t, usedBy(1, ledger.Protocol6))
	if s.resumes() {
		t.Fatalf("it votes from height %d, of %d that it has sealed", s.state.Height(), last.Header.Height)
	}
}

func TestWhoseWordLetsAFleetResume(t *testing.T) {
	type words func(s *trial, lost *proof.Sealed)
	nobody := func(*trial, *proof.Sealed) {}
	vouch := func(ahead uint64, ids ...ledger.ValidatorID) words {
		return func(s *trial, _ *proof.Sealed) {
			for _, id := range ids {
				s.hear(id, s.word(ahead))
			}
		}
	}
	for name, c := range map[string]struct {
		words           words
		gap             time.Duration
		waived, trusted bool
		waitsFor        string // nothing if it votes
	}{
		"nobody's":              {words: nobody, waitsFor: "processors"},
		"nobody's, but trusted": {words: nobody, trusted: true, waitsFor: "processors"},
		"nobody's, but waived":  {words: nobody, gap: time.Hour, waived: true},
		"29 of 60":              {words: func(s *trial, _ *proof.Sealed) { s.say(0, 29, s.word(0)) }, waitsFor: "processors"},
		"30 of 60":              {words: func(s *trial, _ *proof.Sealed) { s.say(0, 30, s.word(0)) }, gap: time.Hour},
		"30, one block ahead":   {words: func(s *trial, _ *proof.Sealed) { s.say(0, 30, s.word(1)) }},
		"30, on empty folders": {words: func(s *trial, _ *proof.Sealed) {
			s.say(0, 30, &wire.Observation{Nonce: s.config.Nonce, Clock: s.now.UnixNano()})
		}},
		"30, to an earlier start": {waitsFor: "processors", words: func(s *trial, _ *proof.Sealed) {
			old := s.word(0)
			old.Nonce[0]--
			s.say(0, 30, old)
		}},
		"29, and all who have no say": {waitsFor: "processors", words: func(s *trial, _ *proof.Sealed) {
			s.say(0, 29, s.word(0))
			s.say(60, 64, s.word(0))
			for _, peer := range []wire.Peer{{Role: wire.Auditor, ID: 29}, {Role: wire.Processor, ID: uint16(ledger.Authority)}, {Role: wire.Processor, Connection: 7}} {
				s.Receive(s.now, peer, s.word(0))
			}
		}},
		"30, of which one has a gateway that is ahead": {waitsFor: "processors", words: func(s *trial, _ *proof.Sealed) {
			s.say(0, 1, s.word(2))
			s.say(0, 30, s.word(0))
		}},
		"30, against 30 with a forged seal": {words: func(s *trial, lost *proof.Sealed) {
			forged := *lost
			forged.Seal.Signature = s.state.Head().Seal.Signature
			s.show(&forged)
			s.say(0, 30, s.word(5))
			s.say(30, 60, s.word(0))
		}},
		"59, against one seal": {waitsFor: "operators", words: func(s *trial, lost *proof.Sealed) {
			s.say(1, 60, s.word(0))
			s.show(lost)
		}},
		"a waiver, against one seal": {words: (*trial).show, waived: true, waitsFor: "operators"},
		"a waiver, against 19":       {words: func(s *trial, _ *proof.Sealed) { s.say(0, 19, s.word(5)) }, waived: true},
		"a waiver, against 30":       {words: func(s *trial, _ *proof.Sealed) { s.say(0, 30, s.word(5)) }, waived: true, waitsFor: "processors"},
		"f validators":               {words: vouch(0, 0, 0), waitsFor: "processors"},
		"f+1 validators":             {words: vouch(0, 0, 1), gap: time.Hour},
		"f+1 at another height":      {words: vouch(1, 0, 1), waitsFor: "processors"},
		"30, of which one has a slow clock": {gap: time.Hour, waitsFor: "clock", words: func(s *trial, _ *proof.Sealed) {
			slow := s.word(0)
			slow.Clock -= int64(time.Minute)
			s.say(0, 1, slow)
			s.say(1, 30, s.word(0))
		}},
		"30 slow clocks, after no gap": {words: func(s *trial, _ *proof.Sealed) {
			slow := s.word(0)
			slow.Clock -= int64(time.Minute)
			s.say(0, 30, slow)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s, lost := afterLoss(t, usedBy(60, ledger.Protocol6))
			s.config.WaiveSilent, s.config.TrustJournal, s.now = c.waived, c.trusted, s.now.Add(c.gap)
			s.start()
			c.words(s, lost)
			s.resumes()
			s.run(time.Minute)
			if got := s.Status(); got.Voting != (c.waitsFor == "") || !got.Voting && (got.Waits == nil || got.Waits.For != c.waitsFor) {
				t.Errorf("it votes: %t, and waits for %+v", got.Voting, got.Waits)
			}
		})
	}
}

func TestAValidatorSaysForWhomItWaits(t *testing.T) {
	s, _ := afterLoss(t, usedBy(5, ledger.Protocol6))
	s.say(0, 1, s.word(0))
	s.say(3, 4, s.word(2))
	s.resumes()
	w := s.Status().Waits
	if w == nil || w.Needed != 2 || !slices.Equal(w.Silent, []ledger.ProcessorID{1, 2, 4}) || !slices.Equal(w.Dissenting, []ledger.ProcessorID{3}) {
		t.Fatalf("it waits for %+v", w)
	}
	if !slices.Contains(s.events, Event{Kind: "waiting_for_processors", Detail: w.Advice}) {
		t.Errorf("it has logged %v", s.events)
	}
}

func TestNobodyIsAwaitedOrAskedWhereNoProcessorCounts(t *testing.T) {
	suspended := usedBy(1, ledger.Protocol6)
	n, authority := suspended.Network, suspended.Network.Writer(ledger.Authority, 1)
	suspended.Seal(authority.Swap)
	suspended.Seal(authority.Bundle(n.Approve(n.Roster, ledger.KeyOf(1), &ledger.Amendment{Suspensions: []ledger.Suspension{{Suspended: true}}})))
	for name, fleet := range map[string]*testnet.Sealer{
		"protocol 5": usedBy(3, ledger.Protocol5), "none has written": usedBy(0, ledger.Protocol6), "it is suspended": suspended,
	} {
		s := restarted(t, fleet, 3)
		s.now = s.now.Add(time.Hour)
		s.start()
		if s.show(nil); !s.resumes() {
			t.Errorf("%s: it has not resumed", name)
		}
		s.hear(0, &wire.Inquiry{})
		isNew := func(e wire.Envelope) bool {
			return slices.Contains([]string{"Inquiry", "Observation"}, wire.Name(e.Message))
		}
		if s.run(0); name == "protocol 5" && slices.ContainsFunc(s.sent, isNew) {
			t.Error("it has sent what an older program cannot read")
		}
	}
}

// Otherwise a fleet that restarts one by one would talk itself into the silence, or into a false time.
func TestOnlyAValidatorThatVotesGivesItsWord(t *testing.T) {
	s := restarted(t, usedBy(1, ledger.Protocol6), 3)
	s.now = s.now.Add(time.Hour)
	s.start()
	answers := func() bool {
		s.sent = nil
		s.hear(0, &wire.Inquiry{})
		s.run(0)
		return slices.ContainsFunc(s.sent, func(e wire.Envelope) bool { return wire.Name(e.Message) == "Observation" })
	}
	if s.resumes(); answers() {
		t.Error("it answers before it has resumed")
	}
	s.say(0, 1, &wire.Observation{Nonce: s.config.Nonce})
	if s.run(time.Second); !s.Status().Current || answers() {
		t.Error("it has not resumed, or answers while it doubts its clock")
	}
	if s.say(0, 1, s.word(0)); !answers() {
		t.Error("it votes, and does not answer")
	}
}
