package validator

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// testified returns a Roll with the word of every other validator.
func (s *trial) testified(height uint64, nonce ledger.Nonce, prepared canon.Hash) *wire.Roll {
	m := &wire.Roll{Height: height, Nonces: []ledger.Nonce{{7}, nonce}}
	for _, id := range s.others(proof.Fleet) {
		word := wire.Testimony{Witness: id, Prepared: prepared}
		word.Signature = s.fleet.Network.Identities[id].Sign(word.Message(s.env.Network, m.Question()))
		m.Testimonies = append(m.Testimonies, word)
	}
	return m
}

func TestALyingClerkCannotMakeAValidatorResume(t *testing.T) {
	fresh := func(s *trial) *wire.Roll { return s.testified(s.state.Height(), s.config.Nonce, canon.Hash{}) }
	for name, report := range map[string]func(*trial) *wire.Roll{
		"the truth":        fresh,
		"an earlier start": func(s *trial) *wire.Roll { return s.testified(s.state.Height(), ledger.Nonce{9}, canon.Hash{}) },
		"another height":   func(s *trial) *wire.Roll { return s.testified(s.state.Height()+1, s.config.Nonce, canon.Hash{}) },
		"a certificate that it has not seen": func(s *trial) *wire.Roll {
			return s.testified(s.state.Height(), s.config.Nonce, canon.Hash{1})
		},
		"a nonce put in afterwards": func(s *trial) *wire.Roll {
			m := s.testified(s.state.Height(), ledger.Nonce{9}, canon.Hash{})
			m.Nonces[1] = s.config.Nonce
			return m
		},
		"a height changed afterwards": func(s *trial) *wire.Roll {
			m := s.testified(s.state.Height()+1, s.config.Nonce, canon.Hash{})
			m.Height--
			return m
		},
		"a hidden certificate": func(s *trial) *wire.Roll {
			m := s.testified(s.state.Height(), s.config.Nonce, canon.Hash{1})
			for i := range m.Testimonies {
				m.Testimonies[i].Prepared = canon.Hash{}
			}
			return m
		},
		"one witness many times": func(s *trial) *wire.Roll {
			m := fresh(s)
			m.Testimonies = slices.Repeat(m.Testimonies[:1], len(m.Testimonies))
			return m
		},
		"strangers": func(s *trial) *wire.Roll {
			m := fresh(s)
			for i := range m.Testimonies {
				m.Testimonies[i].Witness += 100
			}
			return m
		},
	} {
		s := restarted(t, newFleet(4, 4), 0)
		s.Receive(s.now, wire.ToValidator(s.grids.Current.Near[0]), report(s))
		if s.run(2 * s.timing().Resume); s.Status().Voting != (name == "the truth") {
			t.Errorf("%s: it resumed: %t", name, s.Status().Voting)
		}
	}
}
