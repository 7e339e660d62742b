package validator

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// usedBy returns a fleet of four whose log has a bundle of each of the first few of its processors.
func usedBy(processors, of int, protocol ledger.Protocol) *testnet.Sealer {
	fleet := testnet.New(testnet.Shape{Committees: 1, Size: 4, Processors: of, EpochRounds: 3000, Protocol: protocol}).Sealer()
	fleet.Seal()
	for p := range ledger.ProcessorID(processors) {
		fleet.Seal(fleet.Network.Writer(p, 1).Swap)
	}
	return fleet
}

// unheard starts a validator to which no processor has spoken.
func unheard(t *testing.T, fleet *testnet.Sealer) *trial {
	s := restarted(t, fleet, 3)
	s.unheard = true
	s.start()
	return s
}

// afterLoss starts a validator, and then has the fleet seal blocks that it lacks. It returns the last seal too.
func afterLoss(t *testing.T, fleet *testnet.Sealer) (*trial, *proof.Sealed) {
	s := unheard(t, fleet)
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

// blank is the word of a client that has seen nothing.
func (s *trial) blank() *wire.Observation {
	return &wire.Observation{Nonce: s.config.Nonce, Clock: s.now.UnixNano()}
}

// say has the processors from one until before another give the same word.
func (s *trial) say(from, until uint16, m *wire.Observation) {
	for p := from; p < until; p++ {
		s.Receive(s.now, wire.Peer{Role: wire.Processor, ID: p}, m)
	}
}

// Its disk, its clock and all that validators tell it are as after a blackout.
func TestAMachineThatWasSetBackDoesNotResumeWithoutAWitness(t *testing.T) {
	s, last := afterLoss(t, usedBy(1, 1, ledger.Protocol6))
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
		"nobody's":                         {words: nobody, waitsFor: "processors"},
		"nobody's, but trusted":            {words: nobody, trusted: true, waitsFor: "processors"},
		"nobody's, but waived":             {words: nobody, gap: time.Hour, waived: true},
		"29 of 60":                         {words: func(s *trial, _ *proof.Sealed) { s.say(0, 29, s.word(0)) }, waitsFor: "processors"},
		"30 of 60":                         {words: func(s *trial, _ *proof.Sealed) { s.say(0, 30, s.word(0)) }, gap: time.Hour},
		"30, one block ahead":              {words: func(s *trial, _ *proof.Sealed) { s.say(0, 30, s.word(1)) }},
		"60, on empty folders":             {waitsFor: "processors", words: func(s *trial, _ *proof.Sealed) { s.say(0, 60, s.blank()) }},
		"60, on empty folders, but waived": {waived: true, words: func(s *trial, _ *proof.Sealed) { s.say(0, 60, s.blank()) }},
		"30, and their empty standbys": {words: func(s *trial, _ *proof.Sealed) {
			s.say(0, 30, s.word(0))
			s.say(0, 30, s.blank())
		}},
		"30, of which one has an anchor that is ahead": {waitsFor: "processors", words: func(s *trial, _ *proof.Sealed) {
			anchored := s.blank()
			anchored.Height = s.state.Height() + 2
			s.say(0, 1, anchored)
			s.say(0, 30, s.word(0))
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
			s, lost := afterLoss(t, usedBy(60, 60, ledger.Protocol6))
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
	s, _ := afterLoss(t, usedBy(5, 5, ledger.Protocol6))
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

// The state is drawn: its protocol, who has paid, who is suspended, and how old it is. None of that may change who is asked.
func TestTheRestoredStateChoosesNoWitness(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 802))
		all, protocol := 1+random.IntN(9), ledger.Protocol4+ledger.Protocol(random.IntN(int(ledger.LatestProtocol-ledger.Protocol4)+1))
		paying := random.IntN(all + 1)
		fleet := usedBy(paying, all, protocol)
		n, authority := fleet.Network, fleet.Network.Writer(ledger.Authority, 1)
		var suspensions []ledger.Suspension
		for _, p := range random.Perm(all)[:1+random.IntN(all)] {
			suspensions = append(suspensions, ledger.Suspension{Processor: ledger.ProcessorID(p), Suspended: true})
		}
		if fleet.Seal(authority.Swap); random.IntN(2) == 0 {
			fleet.Seal(authority.Bundle(n.Approve(n.Roster, ledger.KeyOf(1), &ledger.Amendment{Suspensions: suspensions})))
		}
		s := unheard(t, fleet)
		if paying == 0 || random.IntN(2) == 0 { // or it would be the log's first start
			s.now = s.now.Add(time.Hour)
		}
		s.config.TrustJournal = random.IntN(2) == 0
		s.start()
		s.say(0, uint16(all), s.blank())
		for heard, p := range random.Perm(all)[:(all+1)/2] {
			if s.resumes() || s.Status().Current {
				t.Fatalf("seed %d: under protocol %d, with %d paying, it resumes on the word of %d of %d", seed, protocol, paying, heard, all)
			}
			s.say(uint16(p), uint16(p+1), s.word(0))
		}
		if !s.resumes() {
			t.Errorf("seed %d: it waits for %+v", seed, s.Status().Waits)
		}
	}
}

func TestOnlyAClientThatWatchedTheLogStopConsents(t *testing.T) {
	fleet := usedBy(1, 1, ledger.LatestProtocol)
	for range 300 {
		fleet.Commit(idle(fleet, 2))
	}
	last := len(fleet.Blocks) - 1
	for back, consents := range map[int]bool{0: true, 90: true, 140: true, 160: false, 290: false} { // a minute has 150 of these blocks
		s, h := unheard(t, fleet), &fleet.Blocks[last-back].Header
		word := s.blank()
		word.Height, word.Time = h.Height, h.Time
		if s.say(0, 1, word); s.resumes() != consents {
			t.Errorf("the word of one that stopped %v before the log lets it resume: %t", time.Duration(fleet.State.Time()-h.Time), !consents)
		}
	}
}

func TestOneProcessorEndsTheFirstStartOfALogThatNoneHasUsed(t *testing.T) {
	for gap, resumes := range map[time.Duration]bool{0: true, 4 * time.Minute: true, 6 * time.Minute: false} {
		s := unheard(t, usedBy(0, 60, ledger.LatestProtocol))
		s.now = s.now.Add(gap)
		if s.start(); s.resumes() {
			t.Errorf("after %v it asks nobody", gap)
		}
		if s.say(0, 1, s.blank()); s.resumes() != resumes {
			t.Errorf("after %v it resumes: %t", gap, !resumes)
		}
	}
}

// The guide starts gateways on empty folders after an order. Once the log has gone on, the order shows nothing about its end.
func TestAClientThatHoldsARestartOrderConsentsToIt(t *testing.T) {
	for _, goneOn := range []bool{false, true} {
		fleet := usedBy(1, 1, ledger.LatestProtocol)
		order := fleet.Network.Order(fleet.Network.Roster, &fleet.State.Head().Header)
		if err := fleet.State.Obey(order.Roster); err != nil {
			t.Fatal(err)
		}
		if goneOn {
			fleet.Commit(idle(fleet, 1))
		}
		s := unheard(t, fleet)
		s.config.Noted, s.config.NotedSince = order.Roster, order.Since
		if s.start(); !goneOn {
			if err := s.state.Obey(order.Roster); err != nil {
				t.Fatal(err)
			}
			s.Validator = New(s.now, s.config, s.state, s.disk)
		}
		if s.say(0, 1, s.blank()); s.resumes() {
			t.Error("it resumes on the word of a client without the order")
		}
		lost := s.blank() // its former folder, whose log had an amendment that the order lacks
		lost.Height, lost.Position, lost.Roster[0] = order.Since.Height+9, order.Since.Position+9, 1
		s.say(0, 1, lost)
		word := s.blank()
		word.Height, word.Roster = order.Since.Height, order.Roster.Hash
		if s.say(0, 1, word); s.resumes() == goneOn {
			t.Errorf("the log has gone on: %t, and it resumes: %[1]t", goneOn)
		}
	}
}

// Otherwise a fleet that restarts one by one would talk itself into the silence, or into a false time.
func TestOnlyAValidatorThatVotesGivesItsWord(t *testing.T) {
	s := unheard(t, usedBy(1, 1, ledger.Protocol6))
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
	slow := s.word(0)
	slow.Clock = 0
	s.say(0, 1, slow)
	if s.run(time.Second); !s.Status().Current || answers() {
		t.Error("it has not resumed, or answers while it doubts its clock")
	}
	if s.say(0, 1, s.word(0)); !answers() {
		t.Error("it votes, and does not answer")
	}
}

// A client that has kept running needs up to 2 s to dial again, from when the validator listens. Only a sighting makes that wait needless.
func TestASlowLoadLeavesClientsTheirTimeToShowASeal(t *testing.T) {
	for name, c := range map[string]struct {
		paying            int
		waived, sightings bool
	}{"a waiver": {paying: 2, waived: true}, "an unused log": {}, "sightings": {paying: 2, sightings: true}} {
		s := unheard(t, usedBy(c.paying, 2, ledger.LatestProtocol))
		s.config.WaiveSilent, s.config.Loading = c.waived, time.Minute
		s.start()
		if s.say(0, 1, s.blank()); c.sightings {
			s.say(0, 1, s.word(0))
		}
		for id := range ledger.ValidatorID(3) {
			s.hear(id, &wire.Status{Nonce: s.config.Nonce, Head: s.state.Head()})
		}
		if s.run(s.timing().Resume - 100*time.Millisecond); s.Status().Current != c.sightings {
			t.Errorf("with %s, that it resumes early is %t", name, !c.sightings)
		}
		if s.run(200 * time.Millisecond); !s.Status().Current {
			t.Errorf("with %s, it waits for %+v", name, s.Status().Waits)
		}
	}
}

// A copy of the writer's folder, or one that 5151f1b8 wrote last, has neither an ID nor a generation.
func TestOnlyASightingThatIsKnownToBeOfAnEarlierGenerationIsPassedOver(t *testing.T) {
	for company, resumes := range map[wire.Company]bool{{}: true, {Generation: 1, Self: 7}: true, {Self: 7}: false, {Standbys: wire.Standbys{7}}: false} {
		s := unheard(t, usedBy(1, 1, ledger.LatestProtocol))
		word := s.word(0)
		word.SetCompany(company)
		if s.say(0, 1, word); s.resumes() != resumes {
			t.Errorf("with %+v, that it resumes is %t", company, !resumes)
		}
	}
}

// The processors have followed a log that an order began after this disk's had stopped. They show no seal that verifies.
func TestASightingOfALaterLogIsNoConsentHoweverLowItIs(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 1504))
		s, later := unheard(t, usedBy(4, 4, ledger.Protocol6)), seed%3 != 0
		s.config.WaiveSilent = random.IntN(2) == 0
		s.start()
		word, company := s.word(0), wire.Company{Generation: 1, Self: 1}
		if later {
			word.Height, word.Time = word.Height+1-random.Uint64N(3), word.Time+1+random.Int64N(int64(time.Hour))
			company.Generation = 1<<40 + 1
		}
		if word.Height > s.state.Height() || random.IntN(2) == 0 { // an older client, or a copy, names no generation
			word.SetCompany(company)
		}
		if s.say(0, 4, word); s.resumes() == later {
			t.Errorf("seed %d: at height %d, that it resumes on %+v is %t", seed, s.state.Height(), word, later)
		}
	}
}

func TestAGatewayOnAnEmptyFolderTakesNoPlaceOfSixteenStandbys(t *testing.T) {
	s, random := unheard(t, usedBy(1, 1, ledger.LatestProtocol)), rand.New(rand.NewPCG(1, 1507))
	speak := func(word *wire.Observation, c wire.Company) {
		word.SetCompany(c)
		s.say(0, 1, word)
	}
	standbys := make([]wire.FolderID, 16)
	for i := range standbys {
		standbys[i] = wire.FolderID(random.Uint32() | 1)
		speak(s.blank(), wire.Company{Self: standbys[i]})
	}
	speak(s.blank(), wire.Company{})
	if speak(s.word(0), wire.Company{Generation: 1, Self: 7, Standbys: wire.StandbysOf(standbys)}); !s.resumes() {
		t.Errorf("it waits for %+v", s.Status().Waits)
	}
}
