package founding

import (
	"fmt"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Preset names the sizes of a new network's batches and quotas. The zero value is Usual.
type Preset string

// The presets.
const (
	// Usual fits a validator of 150 million accounts in 2 GB.
	Usual Preset = "usual"
	// Instant admits 200,000 instant payments a second, 42% of them from one processor, whose payees take the whole of 20 s. It is not
	// the default since its validators need several times the memory and the bandwidth. Choose it if most of a peak of that size will
	// be instant payments. See journal/a-preset-for-instant-payments.md.
	Instant Preset = "instant"
)

const (
	instantBytesPerSecond = 256 << 20 // three times the peak's, so a lane can fail and a backlog can drain
	instantWorkFactor     = 4
	// instantHolds is what the busiest processor has open after 21 s, and again what it has open to the busiest payee.
	instantHolds = 5 << 19
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Preset) UnmarshalText(text []byte) error {
	if *p = Preset(text); *p != Usual && *p != Instant {
		return fmt.Errorf("a preset is %s or %s, not %q", Usual, Instant, text)
	}
	return nil
}

// BatchBytes returns the largest batch, for rules that have the usual one.
func (p Preset) BatchBytes(rules ledger.Params) uint32 {
	if p != Instant {
		return rules.BatchBytes
	}
	const least = ledger.MaxBatchBytes * 5 / 4 // a block must hold a slow seal's worth, which takes Params.Scale
	each := instantBytesPerSecond * rules.Round.Seconds() / float64(max(rules.Wave, 1))
	return uint32(min(max(each, least), ledger.WideScale*ledger.MaxBatchBytes))
}

// Quota returns each processor's.
func (p Preset) Quota(rules ledger.Params) ledger.Quota {
	q := ledger.DefaultQuota(rules)
	if p == Instant {
		q.BatchWork, q.OpenHolds = instantWorkFactor*q.BatchWork, instantHolds
	}
	return q
}

// PresetOf returns the one that a network was founded with.
func PresetOf(g *ledger.Genesis) Preset {
	if g.Quota.OpenHolds == instantHolds {
		return Instant
	}
	return Usual
}
