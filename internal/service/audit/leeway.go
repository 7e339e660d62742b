package audit

import (
	"errors"
	"fmt"
	"time"
)

// maxLeeway is enough for the largest block of the usual networks, at half a megabit a second.
const maxLeeway = 5 * time.Minute

var errUnfinished = fmt.Errorf("%w in time, although its bytes are arriving", errNoAnswer)

// leeway is how long an answer may take while its bytes keep coming. It grows when one was cut short, since the narrow link may be
// the audit's own, and follows the next that comes whole. So a liar that trickles gains nothing beside one quick validator.
type leeway time.Duration

// note takes the outcome of a wait, and reports whether there is new hope for the next.
func (l *leeway) note(err error, waited time.Duration) (grown bool) {
	before := *l
	if err == nil {
		*l = leeway(min(2*waited, maxLeeway))
	} else if errors.Is(err, errUnfinished) {
		*l = leeway(min(4*waited, maxLeeway))
	}
	return err != nil && *l > before
}
