package validator

import "testing"

func TestAnOperatorsWordMakesUpForOneLostBlock(t *testing.T) {
	for name, c := range map[string]struct {
		lost             uint64
		trusted, resumes bool
	}{"the last": {1, true, true}, "without the word": {1, false, false}, "two": {2, true, false}} {
		s := restarted(t, newFleet(1, 4), 3)
		s.config.TrustJournal, s.disk.Height = c.trusted, s.state.Height()+c.lost
		if s.Validator = New(s.now, s.config, s.state, s.disk); s.resumes() != c.resumes {
			t.Errorf("%s: it resumed: %t", name, !c.resumes)
		}
	}
}
