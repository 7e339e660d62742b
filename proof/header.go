package proof

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// FormatVersion is the version of headers, and so of the log and of receipts.
const FormatVersion = 3

// Header sums up the next few rounds. Once it is sealed, they are committed.
//
// The proposer chooses only how many rounds it covers, which slots are fenced, Time, Hailed, and which
// quorum's certificate stands for a slot. Everything else follows from execution.
type Header struct {
	Height   uint64     `json:"height"`
	Previous canon.Hash `json:"previous"` // the header before, or genesis
	Epoch    uint64     `json:"epoch"`
	Round    uint64     `json:"round"`          // the last that it covers; rounds count from 1
	Time     int64      `json:"time_ns,string"` // Unix time; it always grows
	// Proposer made this header, and leads view 0 of the next height.
	Proposer ledger.ValidatorID `json:"proposer"`
	// Reveal, in an epoch's first header only, is the proposer's unique signature that seeds the draw.
	Reveal   keys.VoteSignature `json:"reveal"`
	Position uint64             `json:"position"` // the last position so far

	// Certificates commits to each slot's certificate or fence, in a way that needs no execution to check.
	Certificates canon.Hash `json:"certificates"`

	Slots  canon.Hash `json:"slots"`  // Merkle root over each slot's certificate and results
	Tips   canon.Hash `json:"tips"`   // Merkle root over each processor's tip
	Nonces canon.Hash `json:"nonces"` // of the batches' nonces
	Lapses canon.Hash `json:"lapses"` // Merkle root over the holds that lapse in this block

	Roster     canon.Hash `json:"roster"`      // whose fleet seals this header
	NextRoster canon.Hash `json:"next_roster"` // and whose seals the next
	Plan       canon.Hash `json:"plan"`        // of the plan for the rounds after this header
	Checkpoint Checkpoint `json:"checkpoint"`  // the latest

	// Hailed is nearly always empty. It lets validators rejoin while no committee can order their nonces.
	Hailed Hailed `json:"hailed,omitempty"`
}

// Hailed is the nonces that validators sent straight to a header's proposer, laid end to end. It is a
// string so that headers can be compared.
type Hailed string

// With returns the list with one more nonce, unless it is full.
func (h Hailed) With(nonce ledger.Nonce) Hailed {
	if len(h) == ledger.MaxNonces*len(nonce) {
		return h
	}
	return h + Hailed(nonce[:])
}

// Has reports whether a nonce is in the list.
func (h Hailed) Has(nonce ledger.Nonce) bool {
	for ; len(h) >= len(nonce); h = h[len(nonce):] {
		if string(h[:len(nonce)]) == string(nonce[:]) {
			return true
		}
	}
	return false
}

// MarshalText implements encoding.TextMarshaler.
func (h Hailed) MarshalText() ([]byte, error) { return canon.Hex(h).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hailed) UnmarshalText(text []byte) error {
	var raw canon.Hex
	err := raw.UnmarshalText(text)
	*h = Hailed(raw)
	return err
}

// Checkpoint names the state after the block at Height. It is zero until the first is taken.
type Checkpoint struct {
	Height uint64     `json:"height"`
	Root   canon.Hash `json:"root"`
}

// Code implements canon.Value.
func (p *Checkpoint) Code(c *canon.Codec) {
	canon.U64(c, &p.Height)
	p.Root.Code(c)
}

// Code implements canon.Value.
func (h *Header) Code(c *canon.Codec) {
	canon.Version(c, FormatVersion)
	canon.U64(c, &h.Height)
	h.Previous.Code(c)
	canon.U64(c, &h.Epoch)
	canon.U64(c, &h.Round)
	canon.U64(c, &h.Time)
	canon.U16(c, &h.Proposer)
	c.Fixed(h.Reveal[:])
	canon.U64(c, &h.Position)
	h.Certificates.Code(c)
	h.Slots.Code(c)
	h.Tips.Code(c)
	h.Nonces.Code(c)
	h.Lapses.Code(c)
	h.Roster.Code(c)
	h.NextRoster.Code(c)
	h.Plan.Code(c)
	h.Checkpoint.Code(c)
	canon.String(c, (*string)(&h.Hailed), ledger.MaxNonces*len(ledger.Nonce{}))
}

// Hash is what the fleet votes on.
func (h *Header) Hash() canon.Hash { return canon.SumOf("header", h) }

// Statement returns what a vote for the header says.
func (h *Header) Statement(phase Phase, view uint32) Statement {
	return Statement{Instance: Instance{Fleet, h.Height}, Phase: phase, View: view, Sequence: h.Height, Digest: h.Hash()}
}

// Sealed is a header with the fleet's commit votes for it. Honest validators may hold different sets of
// votes for one header, so seals are never hashed.
type Sealed struct {
	Header Header      `json:"header"`
	Seal   Certificate `json:"seal"`
}

// Code implements canon.Value.
func (s *Sealed) Code(c *canon.Codec) {
	s.Header.Code(c)
	s.Seal.Code(c)
}

// Claim checks all of the seal but its signature.
func (s *Sealed) Claim(roster *ledger.Roster) (keys.Claim, error) {
	if s.Header.Roster != roster.Hash {
		return keys.Claim{}, invalid("header %d belongs to another network or roster", s.Header.Height)
	}
	if s.Seal.Statement != s.Header.Statement(Commit, s.Seal.View) {
		return keys.Claim{}, invalid("the seal is not for header %d", s.Header.Height)
	}
	fleet := FleetOf(roster)
	return fleet.Claim(&s.Seal, fleet.Quorum())
}

// Verify checks that a quorum of the roster's fleet committed the header.
func (s *Sealed) Verify(scheme keys.Scheme, roster *ledger.Roster) error {
	claim, err := s.Claim(roster)
	if err != nil {
		return err
	}
	return VerifyClaims(scheme, claim)
}

// Plan says who does what in an epoch. It is a function of the sealed log, and never changes.
type Plan struct {
	Epoch      uint64
	FirstRound uint64
	Committees []Committee
	// Reserves are in the fleet but have no seat. They follow the log and vote on seals.
	Reserves []ledger.ValidatorID
	// Succession is the order in which the fleet's members take over the seal.
	Succession []ledger.ValidatorID
}

// Committee is one committee's part of a plan.
type Committee struct {
	Members    []ledger.ValidatorID // by seat
	Succession []ledger.ValidatorID // the members, in the order in which they lead
	Benched    bool                 // it owns no buckets, and nobody waits for its slots
}

// Leader returns who leads the committee in a view.
func (c *Committee) Leader(view uint32) ledger.ValidatorID {
	return c.Succession[view%uint32(len(c.Succession))]
}

// Code implements canon.Value.
func (p *Plan) Code(c *canon.Codec) {
	canon.U64(c, &p.Epoch)
	canon.U64(c, &p.FirstRound)
	canon.List(c, &p.Committees, ledger.MaxCommittees, func(c *canon.Codec, committee *Committee) {
		CodeIDs(c, &committee.Members)
		CodeIDs(c, &committee.Succession)
		canon.Bool(c, &committee.Benched)
	})
	CodeIDs(c, &p.Reserves)
	CodeIDs(c, &p.Succession)
}

// Hash is what headers carry.
func (p *Plan) Hash() canon.Hash { return canon.SumOf("plan", p) }

// Owner returns the committee that orders a bundle in this epoch. Bucket b belongs to committee
// (b + epoch) mod C; a benched committee's buckets are dealt evenly to the others.
func (p *Plan) Owner(id ledger.BundleID) int {
	turn, committees := uint64(id.Bucket())+p.Epoch, uint64(len(p.Committees))
	if owner := turn % committees; !p.Committees[owner].Benched {
		return int(owner)
	}
	var working []int // never empty: benching spares at least one committee
	for c := range p.Committees {
		if !p.Committees[c].Benched {
			working = append(working, c)
		}
	}
	return working[turn/committees%uint64(len(working))]
}
