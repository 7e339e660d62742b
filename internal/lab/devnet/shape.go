package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	presets "github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// ErrShape marks a request for a network that cannot exist, or that is not the one in the folder.
var ErrShape = errors.New("unusable shape")

// Shape is the network that someone asks for. What is nil takes its default when a network is founded,
// and may be anything when one is resumed.
type Shape struct {
	Committees    *int64 `placeholder:"4" help:"Number of committees."`
	CommitteeSize *int64 `placeholder:"7" help:"Validators in each committee."`
	// A draw can seat a reserve in place of a validator that is missing; the gain was not measured. There are none by default,
	// since each is one more process. Ask for some to try a fleet that is larger than its seats. No journal entry is about it.
	Reserves       *int64 `placeholder:"0" help:"Validators beyond the seats."`
	Processors     *int64 `placeholder:"4" help:"Number of processors. Each is also an operator."`
	Accounts       *int64 `placeholder:"100000" help:"Accounts in all, split evenly among processors."`
	OpeningBalance *int64 `placeholder:"100000" help:"What each account holds at first."`
	// Profiles gain nothing here: they make the state as large as a real one, 39.9 GB for 150 million accounts, of which 1.2 are
	// balances. They are off for that disk, which every validator needs. Turn them on to measure catching up. See
	// journal/catching-up.md.
	ProfileBytes     *int64           `placeholder:"0" help:"Give every account a profile of this size, up to 256. Each validator keeps them all on disk or, if founded with --keep, its coded share."`
	Currency         *ledger.Currency `placeholder:"EUR:2" help:"What the money is: a code of ISO 4217, and the digits after the decimal point."`
	TimeLimit        *time.Duration   `placeholder:"20s" help:"How long a payee's processor has to accept an instant payment."`
	TrustPeriod      *time.Duration   `placeholder:"336h" help:"How long a roster is believed after it was last known to be in force."`
	Protocol         *ledger.Protocol `placeholder:"N" help:"The protocol to begin with, to rehearse a switch. 3 and 4 take only amendments; without this flag, dev switches such a folder. Default: the latest."`
	Epoch            *time.Duration   `placeholder:"60s" help:"Length of an epoch."`
	Round            *time.Duration   `placeholder:"50ms" help:"Length of a round. On one machine with few cores for its validators, the default is longer."`
	Wave             *int64           `placeholder:"4" help:"Committees that have a slot in each round. The default is at most half of them."`
	CheckpointEpochs *int64           `placeholder:"4" help:"Epochs from one checkpoint to the next."`
	Preset           *presets.Preset  `placeholder:"usual" help:"The sizes of batches and quotas: usual, or instant for a peak of 200,000 instant payments a second."`
	BatchBytes       *int64           `placeholder:"BYTES" help:"The largest batch. The default admits about 1.8 million transfers a second. Over 4 MiB, blocks and quotas of open holds are four times as large."`
	BatchWork        *int64           `placeholder:"BYTES" help:"Each processor's quota of work in a batch. The default admits about 500,000 transfers a second."`

	// Keep is a setting of the validators, and not of genesis, so a network may be resumed with another.
	Keep *time.Duration `placeholder:"DURATION" help:"How long validators keep whole blocks, before only their coded shares. It takes 16 seats or more. Default: 24h."`
}

// paceFor returns the round for validators that share a machine. A seal follows every round or two, and each
// validator spends a fixed time on it. That may take half of the machine.
func paceFor(validators int64, cores int) time.Duration {
	const perValidator, step = 3 * time.Millisecond, 25 * time.Millisecond
	work := time.Duration(validators) * perValidator / time.Duration(cores)
	return max((2 * work).Round(step), ledger.DefaultRound)
}

func or[T any](value *T, otherwise T) T {
	if value == nil {
		return otherwise
	}
	return *value
}

func (s Shape) committees() int64 { return or(s.Committees, 4) }
func (s Shape) seats() int64      { return s.committees() * or(s.CommitteeSize, 7) }
func (s Shape) validators() int64 { return s.seats() + or(s.Reserves, 0) }

func (s Shape) preset() presets.Preset     { return or(s.Preset, presets.Usual) }
func (s Shape) trustPeriod() time.Duration { return or(s.TrustPeriod, ledger.DefaultTrustPeriod) }

// check refuses numbers that would not survive conversion to the types of genesis.
func (s Shape) check() error {
	processors := or(s.Processors, 4)
	for _, limit := range []struct {
		name          string
		value, lo, hi int64
	}{
		{"--committees", s.committees(), 1, ledger.MaxCommittees},
		{"--committee-size", or(s.CommitteeSize, 7), 4, ledger.MaxCommitteeSize},
		{"--reserves", or(s.Reserves, 0), 0, ledger.MaxValidators - s.seats()},
		{"--processors", processors, 1, ledger.MaxProcessors},
		{"--accounts", or(s.Accounts, 100_000), processors, processors * ledger.MaxAccounts},
		{"--opening-balance", or(s.OpeningBalance, 0), 0, math.MaxInt64},
		{"--profile-bytes", or(s.ProfileBytes, 0), 0, ledger.MaxProfile},
		{"--wave", or(s.Wave, 1), 1, ledger.MaxCommittees},
		{"--checkpoint-epochs", or(s.CheckpointEpochs, 1), 1, 1 << 20},
		{"--batch-work", or(s.BatchWork, ledger.MaxBundleWork), ledger.MaxBundleWork, 2 * ledger.WideScale * ledger.MaxBatchBytes},
		{"--batch-bytes", or(s.BatchBytes, ledger.MaxBatchBytes), 2 * ledger.MaxPayload, ledger.WideScale * ledger.MaxBatchBytes},
	} {
		if limit.value < limit.lo || limit.value > limit.hi {
			return fmt.Errorf("%w: %s must be from %d to %d, not %d", ErrShape, limit.name, limit.lo, limit.hi, limit.value)
		}
	}
	err := cmp.Or(ledger.CheckTimeLimit(or(s.TimeLimit, ledger.DefaultTimeLimit)), ledger.CheckTrustPeriod(s.trustPeriod()),
		or(s.Protocol, ledger.LatestProtocol).Check())
	if err != nil {
		return fmt.Errorf("%w: %w", ErrShape, err)
	}
	if or(s.Epoch, 1) <= 0 {
		return fmt.Errorf("%w: --epoch must be positive", ErrShape)
	}
	return s.checkKeep()
}

func (s Shape) checkKeep() error {
	if or(s.Keep, 0) < 0 {
		return fmt.Errorf("%w: --keep cannot be negative", ErrShape)
	}
	return nil
}

// keep returns the validators' setting, in which zero is the default.
func (s Shape) keep() time.Duration {
	if s.Keep == nil {
		return 0
	}
	return max(*s.Keep, time.Millisecond)
}

// params returns the rules of a shape that has passed check.
func (s Shape) params(defaultRound time.Duration) (ledger.Params, error) {
	p := ledger.DefaultParams(int(s.committees()), int(or(s.CommitteeSize, 7)), or(s.Round, defaultRound), or(s.Epoch, time.Minute))
	p.CheckpointEpochs = uint64(or(s.CheckpointEpochs, int64(p.CheckpointEpochs)))
	if s.Wave != nil {
		p.BatchBytes = uint32(min(max(int64(p.BatchBytes)*int64(p.Wave) / *s.Wave, 256<<10), ledger.MaxBatchBytes))
		p.Wave = uint16(*s.Wave)
	}
	p.BatchBytes = uint32(or(s.BatchBytes, int64(s.preset().BatchBytes(p))))
	if s.preset() == presets.Instant && (p.Scale() == 1 || or(s.Protocol, ledger.LatestProtocol) < ledger.Protocol6) {
		return p, fmt.Errorf("%w: --preset %s needs protocol 6, and batches of over %d bytes", ErrShape, s.preset(), ledger.MaxBatchBytes)
	}
	if err := p.Check(); err != nil {
		return p, fmt.Errorf("%w: %w", ErrShape, err)
	}
	return p, nil
}

// quota returns every processor's quota, for a shape that has passed check.
func (s Shape) quota(p ledger.Params) ledger.Quota {
	q := s.preset().Quota(p)
	q.BatchWork = uint32(or(s.BatchWork, int64(q.BatchWork)))
	return q
}

// Matches reports each way in which an existing network contradicts the shape.
func (s Shape) Matches(g *ledger.Genesis) error {
	var accounts int64
	for _, p := range g.Processors {
		accounts += int64(p.Accounts)
	}
	p := g.Params
	epoch := time.Duration(p.EpochRounds) * p.Round
	if s.Epoch != nil && ledger.DefaultParams(1, 4, p.Round, *s.Epoch).EpochRounds == p.EpochRounds {
		epoch = *s.Epoch // it was rounded in the same way at the founding
	}
	err := errors.Join(
		same("committees", s.Committees, int64(p.Committees)),
		same("committee-size", s.CommitteeSize, int64(p.CommitteeSize)),
		same("reserves", s.Reserves, int64(len(g.Validators)-p.Seats())),
		same("processors", s.Processors, int64(len(g.Processors))),
		same("accounts", s.Accounts, accounts),
		same("opening-balance", s.OpeningBalance, g.Processors[0].OpeningBalance),
		same("profile-bytes", s.ProfileBytes, profileBytesOf(g)),
		same("currency", s.Currency, g.Currency),
		same("time-limit", s.TimeLimit, g.TimeLimit),
		same("trust-period", s.TrustPeriod, g.TrustPeriod),
		same("protocol", s.Protocol, ledger.NewRoster(g).Protocol),
		same("epoch", s.Epoch, epoch),
		same("wave", s.Wave, int64(p.Wave)),
		same("round", s.Round, p.Round),
		same("checkpoint-epochs", s.CheckpointEpochs, int64(p.CheckpointEpochs)),
		same("preset", s.Preset, presets.PresetOf(g)),
		same("batch-bytes", s.BatchBytes, int64(p.BatchBytes)),
		same("batch-work", s.BatchWork, int64(g.Quota.BatchWork)),
	)
	if err != nil {
		return fmt.Errorf("%w: %w\nLeave that out to use the existing ledger, or name another --dir", ErrShape, err)
	}
	return nil
}

func same[T comparable](flag string, asked *T, founded T) error {
	if or(asked, founded) != founded {
		return fmt.Errorf("the network was founded with --%s %v, not %v", flag, founded, *asked)
	}
	return nil
}
