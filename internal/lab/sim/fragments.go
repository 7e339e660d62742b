package sim

import (
	"math/rand/v2"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/erasure"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// shardLiars lie about batches that are cut, and vote as usual.
var shardLiars = []liar{{"shard keeper", shardKeeper}, {"shard falsifier", shardFalsifier}, {"false dealer", falseDealer}}

// cutBytes is a limit on batches that leaves room for one that is cut.
const cutBytes = 512 << 10

func cuttable(random *rand.Rand) Shape {
	shape := small(random)
	shape.Committees, shape.Size, shape.BatchBytes = pick(random, 1, 1, 2), pick(random, 4, 6, 7, 7, 7, 7, 7, 30), cutBytes
	if shape.Size == 30 {
		shape.Committees, shape.Window = 1, 48
	}
	return shape
}

func thirtyCuttable(random *rand.Rand) Shape { return widened(cuttable(random), random) }

// sharded has batches that travel as shards, in the storm and in the calm, among liars old and new.
func sharded(w *world) {
	w.every(4*beat, func() bool { w.sender.burst(); return !w.closing })
	ways := w.someWays(shardLiars)
	if w.chance(0.4) {
		ways = append(ways, w.someWays(forkers, spoilers, censors[:1])...)
	}
	who := pick(w.random, w.anywhere, w.columns, w.lastColumns, w.lastColumns)
	if ways[0].name == "false dealer" { // it has to lead
		who = w.columns
	}
	w.corrupt(who(), ways...)
	w.perhapsStorm()
}

// burst gives one committee just enough for a batch that is cut, unless much is waiting already.
func (s *sender) burst() {
	const bundles, body = 3, 45_000
	w, waiting := s.w, 0
	for _, a := range s.pending {
		waiting += a.bundle.Size()
	}
	if w.closing || !s.ready() || waiting > cutBytes/2 {
		return
	}
	plan, id := w.referee.head().Epoch.Plan, s.writer.Swap.ID
	next := func() int { id.Number = s.writer.Next; return w.params().LaneOf(id, plan.Epoch) }
	committee := next()
	for range bundles {
		for next() != committee {
			s.await(s.sign())
		}
		entries := make([]ledger.Entry, 2)
		for i := range entries {
			entries[i] = ledger.Entry{Kind: ledger.Amend, Key: ledger.KeyOf(w.random.Uint64()), Body: ballast[w.random.IntN(len(ballast)-body):][:body]}
			w.referee.model.offer(s.writer.Processor, entries[i])
		}
		s.await(s.writer.Bundle(entries...))
	}
}

// ballast is noise, so that no two shards are alike.
var ballast = func() canon.Hex {
	noise := make(canon.Hex, 64<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	return noise
}()

// shardIn returns a message as a proposal in shards, or nil, and whether it is a leader's.
func shardIn(message wire.Message) (p *wire.Proposal, dealt bool) {
	if p, ok := message.(*wire.Proposal); ok && p.Fragment != nil {
		return p, len(p.Fragment.Hashes) > 0
	}
	return nil, false
}

// shardKeeper shows its shards to nobody, or to half of the others.
func shardKeeper(m *machine) {
	all := m.w.chance(0.7)
	m.withhold(func(to wire.Peer, message wire.Message) bool {
		p, dealt := shardIn(message)
		return p != nil && !dealt && (all || to.ID%2 == 0)
	})
}

// shardFalsifier shows shards that are changed or short, or poses as their dealer.
func shardFalsifier(m *machine) {
	w := m.w
	m.rewrite(func(_ wire.Peer, message wire.Message) wire.Message {
		p, dealt := shardIn(message)
		if p == nil || dealt {
			return message
		}
		w.note(m.host, "false shard shown", describeStatement(&p.Statement))
		shown := m.propose(p.Statement, nil)
		shown.Fragment = &wire.Fragment{Data: w.spoiled(p.Fragment.Data)}
		if w.chance(0.2) {
			shown.Fragment.Hashes = slices.Repeat([]canon.Hash{wire.HashFragment(shown.Fragment.Data)}, w.shape.Size)
		}
		return shown
	})
}

func (w *world) spoiled(data []byte) []byte {
	if w.chance(0.2) {
		return data[:1+w.random.IntN(len(data)-1)]
	}
	data = slices.Clone(data)
	data[w.random.IntN(pick(w.random, 32, len(data)))]++
	return data
}

// falseDealer gathers the shards that its core deals, and deals others.
func falseDealer(m *machine) {
	w, say, share := m.w, m.say, pick(m.w.random, 0.3, 1)
	gathered := map[proof.Statement][][]byte{}
	m.say = func(e wire.Envelope) {
		p, dealt := shardIn(e.Message)
		if !dealt || !m.proposed(p) {
			say(e)
			return
		}
		members := w.referee.groupOf(p.Instance).Members
		if gathered[p.Statement] == nil {
			gathered[p.Statement] = make([][]byte, len(members))
			w.after(0, func() {
				whole, err := erasure.Rebuild(p, gathered[p.Statement])
				if delete(gathered, p.Statement); err != nil { // its other lies have left too few
					return
				}
				parts := w.cut(whole)
				if w.chance(share) {
					m.misdeal(whole, parts)
				}
				for seat, id := range members {
					if id != m.id && parts[seat] != nil {
						say(wire.Envelope{To: wire.ToValidator(id), Message: parts[seat]})
					}
				}
			})
		}
		if seat := slices.Index(members, ledger.ValidatorID(e.To.ID)); seat >= 0 {
			gathered[p.Statement][seat] = p.Fragment.Data
		}
	}
}

func (w *world) cut(whole *wire.Proposal) []*wire.Proposal {
	parts, err := erasure.Cut(whole, w.shape.Size)
	if err != nil {
		w.fail("a batch cannot be cut: %v", err)
	}
	return parts
}

// misdeal spoils the parts of some seats, or of all, in one way.
func (m *machine) misdeal(whole *wire.Proposal, parts []*wire.Proposal) {
	w, batch, statement := m.w, *whole.Batch, whole.Statement
	batch.Nonces, batch.Bundles = []ledger.Nonce{{1}}, shuffled(w.random, batch.Bundles)
	statement.Digest = batch.Digest()
	rival, hashes := w.cut(m.propose(statement, &batch)), parts[0].Fragment.Hashes
	way := pick(w.random, "no codeword", "wrong hashes", "wrong length", "another batch", "two batches", "another's shard", "nothing")
	w.result.Events["misdeal"]++
	w.note(m.host, "misdeal: "+way, describeStatement(&whole.Statement))
	share := pick(w.random, 0.15, 0.5, 1)
	for seat, part := range parts {
		if !w.chance(share) {
			continue
		}
		switch way {
		case "no codeword":
			part.Fragment.Data = w.spoiled(part.Fragment.Data)
			hashes[seat] = wire.HashFragment(part.Fragment.Data)
		case "wrong hashes":
			part.Fragment.Hashes = slices.Clone(rival[seat].Fragment.Hashes)
			part.Fragment.Hashes[seat] = hashes[seat]
		case "wrong length":
			part.Fragment.Whole += pick[uint32](w.random, 1, 1<<32-1, 1000, 1<<31)
		case "another batch":
			part.Fragment = rival[seat].Fragment
		case "two batches":
			parts[seat] = rival[seat]
		case "another's shard":
			parts[seat] = parts[w.random.IntN(len(parts))]
		case "nothing":
			parts[seat] = nil
		}
	}
}
