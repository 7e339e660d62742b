package rejoin

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/grid"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// If every validator asked a quorum itself, a fleet's start would take a handshake for each pair. So neighbours ask for one another.
// A validator that has been polled has its row and its column sign the askers' nonces. It passes the row's testimonies to the column,
// and the column's to the row. Any two validators have two such clerks between them.

// Clerk is a validator's part in its neighbours' polls.
type Clerk struct {
	env   *env.Env
	grids *grid.Set

	askers map[ledger.ValidatorID]ledger.Nonce
	polled bool // since the last call

	roll     wire.Roll // the last call, with the testimonies that have not been passed on
	heard    []ledger.ValidatorID
	callAt   time.Time // before which there is no further call
	reportAt time.Time
}

// NewClerk returns one that nobody has polled.
func NewClerk(e *env.Env, grids *grid.Set) *Clerk {
	return &Clerk{env: e, grids: grids, askers: map[ledger.ValidatorID]ledger.Nonce{}}
}

// Sealed forgets the polls of the height before.
func (c *Clerk) Sealed() {
	clear(c.askers)
	c.polled, c.roll = false, wire.Roll{}
}

// OnPoll notes who looks for witnesses.
func (c *Clerk) OnPoll(from ledger.ValidatorID, nonce ledger.Nonce) {
	if _, known := c.askers[from]; known || len(c.askers) < wire.MaxRoll && c.grids.Current.IsNear(from) {
		c.askers[from], c.polled = nonce, true
	}
}

// Testify answers a neighbour's call, with the highest prepare certificate of the open height.
func (c *Clerk) Testify(from ledger.ValidatorID, call *wire.Roll, prepared *proof.Certificate) {
	e := c.env
	word := wire.Testimony{Witness: e.Self, Prepared: hashOf(prepared)}
	word.Signature = e.Identity.Sign(word.Message(e.Network, call.Question()))
	e.Send(from, &wire.Roll{Height: call.Height, Nonces: call.Nonces, Testimonies: []wire.Testimony{word}})
}

func hashOf(prepared *proof.Certificate) canon.Hash {
	if prepared == nil {
		return canon.Hash{}
	}
	return canon.SumOf("prepared", prepared)
}

// OnAnswer takes a Roll that may be a neighbour's answer to the last call.
func (c *Clerk) OnAnswer(from ledger.ValidatorID, m *wire.Roll) error {
	own := m.Testimonies[:1]
	if own[0].Witness != from || len(m.Nonces) == 0 || !slices.Equal(m.Nonces, c.roll.Nonces) || slices.Contains(c.heard, from) || len(c.heard) == wire.MaxRoll {
		return nil
	}
	if err := verify(c.env, m, own); err != nil {
		return err
	}
	if len(c.roll.Testimonies) == 0 {
		c.reportAt = c.env.Now.Add(c.env.Timing.Retry())
	}
	c.heard, c.roll.Testimonies = append(c.heard, from), append(c.roll.Testimonies, own[0])
	return nil
}

// verify checks some of a Roll's testimonies, whose witnesses are in the fleet.
func verify(e *env.Env, m *wire.Roll, testimonies []wire.Testimony) error {
	signed, question := make([]keys.Signed, len(testimonies)), m.Question()
	for i, t := range testimonies {
		signed[i] = keys.Signed{Key: e.Log.Roster().Validators[t.Witness].Identity, Message: t.Message(e.Network, question), Signature: t.Signature}
	}
	if slices.Contains(keys.VerifyEach(signed), false) {
		return proof.ErrInvalid
	}
	return nil
}

// Step calls the roll, once the log has stood still since a time for long enough, and passes on the answers.
func (c *Clerk) Step(quietSince time.Time) {
	e, g := c.env, c.grids.Current
	calls := c.polled && len(g.Near)+1 < len(e.Log.Roster().Fleet) && e.Await(env.Latest(c.callAt, quietSince.Add(pollAfter(e))))
	if len(c.roll.Testimonies) > 0 && (calls || len(c.heard) == len(g.Near) || e.Await(c.reportAt)) {
		c.report()
	}
	if !calls {
		return
	}
	call := &wire.Roll{Height: e.Log.Height()}
	for _, id := range slices.Sorted(maps.Keys(c.askers)) {
		call.Nonces = append(call.Nonces, c.askers[id])
	}
	c.roll, c.heard, c.polled, c.callAt = *call, nil, false, e.Now.Add(pollEvery(e))
	for _, id := range g.Near {
		e.Send(id, call)
	}
}

func (c *Clerk) report() {
	g := c.grids.Current
	inRow := func(id ledger.ValidatorID) bool { return g.PlaceOf(id).Row == g.Self.Row }
	for _, toRow := range [...]bool{true, false} {
		report := c.roll
		report.Testimonies = slices.DeleteFunc(slices.Clone(report.Testimonies), func(t wire.Testimony) bool { return inRow(t.Witness) == toRow })
		for _, id := range g.Near {
			if nonce, asks := c.askers[id]; asks && inRow(id) == toRow && len(report.Testimonies) > 0 && slices.Contains(report.Nonces, nonce) {
				c.env.Send(id, &report)
			}
		}
	}
	c.roll.Testimonies = nil
}
