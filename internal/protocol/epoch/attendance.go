package epoch

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// missingAfter is how many batches in a row a validator must miss, if only its leaders' word counts.
	missingAfter = 3
	// signedFor is for how many blocks a vote in a seal counts.
	signedFor = 4
)

func (s *State) noteAttendance(members []ledger.ValidatorID, report ledger.Attendance) {
	if report == (ledger.Attendance{}) {
		return
	}
	for seat, id := range members {
		for len(s.missed) <= int(id) {
			s.missed = append(s.missed, 0)
		}
		s.missed[id] = min(s.missed[id]+1, missingAfter)
		if (report.Prompt|report.Late)>>seat&1 != 0 {
			s.missed[id] = 0
		}
	}
}

// ReportEvery returns after how many rounds even an idle committee has a batch, to say who attends. That is often just before a draw.
func (s *State) ReportEvery(params ledger.Params, round uint64) uint64 {
	if s.signed != nil && s.Next == nil && round+params.Window+Notice(params) >= s.Plan.LastRound {
		return params.Window / 4
	}
	return 2 * params.Window
}

// Witnessed returns the state that knows who signed the last header. From protocol 5 on, it comes before each After.
// A seal needs only a quorum, so one that is not in it may merely be slow. But nobody can put the dead in it.
func (s *State) Witnessed(fleet proof.Group, votes *proof.Votes) *State {
	next := *s
	next.signed, next.missed = make([]uint8, len(fleet.Roster.Validators)), make([]uint8, max(len(fleet.Roster.Validators), len(s.missed)))
	copy(next.missed, s.missed)
	for id, left := range s.signed {
		next.signed[id] = left - min(left, 1)
	}
	for seat, id := range fleet.Members {
		if votes.Seal.Signers.Has(seat) || votes.Endorsement != nil && votes.Endorsement.Signers.Has(seat) {
			next.signed[id], next.missed[id] = signedFor, min(next.missed[id], 1)
		}
	}
	return &next
}

// Lost reports whether a validator is a reserve that draws pass over for dead. One that is back may be too slow for any seal.
// So it has its SignOfLife hailed in a header, and is then like any reserve that has not signed.
func (s *State) Lost(id ledger.ValidatorID) bool {
	return s.signed != nil && int(id) < len(s.missed) && s.missed[id] >= missingAfter && slices.Contains(s.Plan.Reserves, id)
}

// SignOfLife returns the nonce by which a reserve says that it is back.
func SignOfLife(id ledger.ValidatorID) ledger.Nonce {
	return ledger.Nonce(binary.BigEndian.AppendUint16([]byte("a sign of life"), uint16(id)))
}

func (s *State) noteSignsOfLife(hailed proof.Hailed) {
	for _, id := range s.Plan.Reserves {
		if hailed != "" && s.Lost(id) && hailed.Has(SignOfLife(id)) {
			s.missed[id] = 1
		}
	}
}

// absences, before protocol 5, tells the missing from those who only share a committee with too many of them. A draw that
// took both for dead would spread the wrong ones, and stall further committees in every epoch.
func (s *State) absences() func(ledger.ValidatorID) absence {
	unreported := map[ledger.ValidatorID]bool{}
	for c := range s.Stalled().All() {
		for _, id := range s.Plan.Committees[c].Members {
			unreported[id] = true
		}
	}
	return func(id ledger.ValidatorID) absence {
		switch {
		case int(id) < len(s.missed) && s.missed[id] >= missingAfter:
			return missing
		case unreported[id]:
			return unheard
		}
		return present
	}
}

// doubts, from protocol 5 on, counts only on those who have signed lately, or voted for the last batch of a working committee.
// One that an amendment adds, moves or re-keys has yet to start in its new form.
func (s *State) doubts(next *ledger.Roster) func(ledger.ValidatorID) absence {
	reported, now := s.absences(), next.After(int(s.Plan.Amendments))
	return func(id ledger.ValidatorID) absence {
		switch {
		case !next.Keeps(now, id):
			return missing
		case int(id) < len(s.signed) && s.signed[id] > 0:
			return present
		case reported(id) == missing:
			return lost
		case reported(id) == unheard || int(id) < len(s.missed) && s.missed[id] > 0 || slices.Contains(s.Plan.Reserves, id):
			return missing
		}
		return present
	}
}
