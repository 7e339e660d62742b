package client

import (
	"errors"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Landmark is what a client has learnt of the roster. Store it as JSON, and give it to the next client. That one then
// finds the validators wherever they have moved, and is not deceived by the keys that have left the roster.
//
// A Landmark with only Amendments, such as a validator's /plan gives, says whom to dial, and nothing else is believed of it.
type Landmark struct {
	Amendments []*ledger.Amendment `json:"amendments"`
	// Since is a header of the log after which those amendments were in force.
	Since writer.Mark `json:"since,omitzero"`
	// Sum shows damage to Since.
	Sum canon.Hash `json:"sum,omitzero"`
}

func newLandmark(roster *ledger.Roster, since writer.Mark) *Landmark {
	sum := canon.SumOf("landmark", canon.Func(func(c *canon.Codec) {
		roster.Hash.Code(c)
		canon.U64(c, &since.Height)
		canon.U64(c, &since.Position)
		since.Header.Code(c)
	}))
	return &Landmark{Amendments: roster.Amendments, Since: since, Sum: sum}
}

// configure gives a writer as much of the landmark as is intact.
func (l *Landmark) configure(config *writer.Config) error {
	if l == nil {
		return nil
	}
	roster, err := config.Founding.Follow(config.Scheme, l.Amendments)
	switch {
	case err != nil:
		return err
	case newLandmark(roster, l.Since).Sum == l.Sum:
		config.Known, config.KnownSince = roster, l.Since
		return nil
	}
	config.Reach = roster
	if l.Since != (writer.Mark{}) {
		return errors.New("its sum is wrong")
	}
	return nil
}

// Landmark returns the latest that the client has. It is nil until the client has seen an amendment come into force, and
// changes with each. Do not change it.
func (c *Client) Landmark() *Landmark { return c.landmark.Load() }
