package pbft

import (
	"os"
	"strings"
)

var xs = os.Getenv("TW_X")

func X(f string) bool { return strings.Contains(xs, f) }

var onePhase, chained, gathered = X("p"), X("c"), X("g")
