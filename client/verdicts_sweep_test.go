package client

import "testing"

func TestOnlyVerdictsThatWereHardToReachAreKeptForLong(t *testing.T) {
	for name, floorAt := range map[string]func(position uint64) uint64{
		"a whole history": func(uint64) uint64 { return 0 },
		"a horizon":       func(position uint64) uint64 { return position - 100 },
	} {
		var v verdicts
		remote, disputed := v.of(1, 1), v.of(2, 0)
		disputed.judged = manyReturns + 1
		for payment := uint64(1000); payment < 100_000; payment++ {
			v.of(payment, floorAt(payment)).through = payment + 1
		}
		if v.size > fewVerdicts || v.of(1, 1) != remote || v.of(2, 0) != disputed {
			t.Errorf("with %s it keeps %d verdicts, or has forgotten a hard one", name, v.size)
		}
	}
}
