package ledger

import (
	"os"
	"strconv"
	"strings"
)

// X reports whether a hack is on.
func X(f string) bool { return strings.Contains(os.Getenv("TW_X"), f) }

// XInt reads a number from the environment.
func XInt(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return usual
}

// Waves must divide the number of committees.
var Waves = uint64(max(1, XInt("TW_WAVES", 1)))

// Awake networks never idle, and have ten times as many rounds in an epoch.
var Awake = Waves > 1 || X("a") || X("c") || X("k")

// OnTurn reports whether a committee has a slot in a round.
func OnTurn(committee int, round uint64) bool { return round%Waves == uint64(committee)%Waves }

// NextTurn returns the committee's first round after the given one.
func NextTurn(committee int, round uint64) uint64 {
	for round++; !OnTurn(committee, round); round++ {
	}
	return round
}
