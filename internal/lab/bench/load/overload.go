package load

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
)

// Overload is a span in which more may be offered than the network carries.
type Overload struct {
	result.Span
	Rate float64 // of all processors together, in transfers a second
}

// UnmarshalText reads a span and a rate, such as "60s..80s=400000".
func (o *Overload) UnmarshalText(text []byte) (err error) {
	span, rate, _ := strings.Cut(string(text), "=")
	if o.Rate, err = strconv.ParseFloat(rate, 64); err != nil || !(o.Rate > 0 && o.Rate <= maxRate) {
		return fmt.Errorf("%q is not a range and a rate, such as 60s..80s=400000", text)
	}
	return o.Span.UnmarshalText([]byte(span))
}

func (p Profile) overloadAt(t time.Duration) (rate float64, ok bool) {
	for _, o := range p.Overloads {
		if o.Holds(t) {
			return o.Rate, true
		}
	}
	return 0, false
}
