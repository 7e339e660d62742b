package webhooks

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
)

// notes say whose a cursor is, and what it has passed without sending. With them it holds in any folder, on any machine.
type notes struct {
	// Receiver has digests of the URL's host and path, and then of each secret. Query is one of the URL's query.
	Receiver []string `json:"receiver,omitempty"`
	Query    string   `json:"query,omitempty"`
	skip              // the latest
	Earlier  []skip   `json:"skipped_earlier,omitempty"`
	// Repeating is how far a cursor without notes had come, before it began again.
	Repeating uint64 `json:"repeating,omitempty"`
	// Whole says that these notes go back to the cursor's beginning.
	Whole bool `json:"whole,omitempty"`
}

// areWhole also goes by what the notes of earlier releases show: that the cursor has begun again, or began with them.
func (n notes) areWhole() bool {
	first := append(slices.Clip(n.Earlier), n.skip)[0]
	return n.Whole || n.Repeating != 0 || first.From == 0 && first.To != 0
}

// skip says that the events after From and up to To were passed only for the setting after.
type skip struct {
	From uint64 `json:"skipped_from,omitempty"`
	To   uint64 `json:"skipped_to,omitempty"`
}

// receiver returns the notes of a cursor that begins now.
func (w *Webhook) receiver() (n notes) {
	digest := func(name string) string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte("webhook receiver "+name))) }
	to, _ := url.Parse(w.URL) // Load has checked it. A password in it could be guessed from a digest
	for _, name := range append([]string{to.Host + to.Path}, w.Secrets...) {
		n.Receiver = append(n.Receiver, digest(name))
	}
	n.Query = digest(to.RawQuery)[:8] // too short to confirm a guess of a password there
	return n
}

// sameReceiver asks for a common secret too, since an address such as localhost names another receiver on each machine.
func (n notes) sameReceiver(other notes) bool {
	return n.Receiver[0] == other.Receiver[0] && n.Query == other.Query &&
		slices.ContainsFunc(n.Receiver[1:], func(secret string) bool { return slices.Contains(other.Receiver, secret) })
}

// resume takes a saved cursor, as far as it holds under the present settings. The zero file is none.
func (s *sender) resume(file cursorFile) {
	s.notes = s.receiver()
	s.Whole = s.OldLedger // on any other, all are
	switch {
	case file.After == 0 && file.Sending == 0:
	case len(file.Receiver) == 0 || file.Unnoted != 0 || s.OldLedger && !file.areWhole():
		s.Repeating = file.After
		s.log.Warn("a webhook's cursor does not say what it has skipped, so its events are sent again, once", "had_reached", file.After)
	case !file.sameReceiver(s.notes):
		s.log.Warn("a webhook has another URL, or none of its secrets, so its events are sent again; "+
			"if it is the same receiver, set after to the position that it had reached", "had_reached", file.After)
	default:
		s.takeUp(file)
	}
	if after := s.after(); after > s.at.After {
		s.note(skip{s.at.After, after})
		s.at.After = after
		if s.at.Sending <= after {
			s.at.Sending, s.at.Previous = 0, 0
		}
	}
}

// takeUp goes back to the first stretch that the setting after no longer spares.
func (s *sender) takeUp(file cursorFile) {
	s.at, s.Repeating = file.cursor, file.Repeating
	for _, passed := range append(file.Earlier, file.skip) {
		// An after that is lowered was a mistake. One that is taken out once events have followed it has done its work.
		if s.after() < passed.To && (s.After != nil || file.After <= passed.To) {
			s.at, s.Repeating = cursor{After: min(passed.From, file.After)}, 0
			return
		}
		s.note(passed)
	}
	if s.after() < s.To {
		s.log.Warn("an earlier after has kept events from a webhook; set after to 0 to have them sent, or to this position to confirm it", "up_to", s.To)
	}
}

func (n *notes) note(next skip) {
	if next.From == n.To {
		next.From = n.From
	} else if n.To != 0 {
		n.Earlier = append(n.Earlier, n.skip)
	}
	n.skip = next
}

// composeNext lets a cursor that is only repeating pass what is beyond the horizon. Nearly every such cursor was sound.
func (s *sender) composeNext(ctx context.Context) (message, error) {
	m, err := s.compose(ctx, s.at, 0)
	if beyond, is := errors.AsType[*history.BeyondHorizon](err); is && s.at.After < s.Repeating {
		through := min(beyond.Floor, s.Repeating)
		s.log.Warn("events that are beyond the horizon cannot be sent again; check that the receiver has them", "after", s.at.After, "up_to", through)
		return message{through: through}, nil
	}
	return m, err
}

func (w *Webhook) after() uint64 {
	if w.After == nil {
		return 0
	}
	return uint64(*w.After)
}
