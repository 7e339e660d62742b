package webhooks

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
)

const none = -1 // for the setting after

// begin returns a sender that has taken up a cursor, and its log.
func begin(file cursorFile, after int64, url string, secrets ...string) (*sender, *bytes.Buffer) {
	log := new(bytes.Buffer)
	s := &sender{Webhook: Webhook{URL: "https://" + url, Secrets: secrets, Batch: 1}, log: slog.New(slog.NewTextHandler(log, nil))}
	if after != none {
		s.After = &after
	}
	s.resume(file)
	return s, log
}

func (s *sender) reaching(position uint64) cursorFile {
	return cursorFile{cursor: cursor{After: position}, notes: s.notes}
}

func TestACursorPassesOnlyWhatItsOwnReceiverHasOrWasSpared(t *testing.T) {
	var file cursorFile
	for _, step := range []struct {
		url, secrets  string
		after         int64
		want, reaches uint64
	}{
		{"a", "1", none, 0, 20}, {"a", "1", 510, 510, 510}, {"a", "1", 51, 51, 60}, {"a", "1", none, 60, 60}, {"a", "1", 700, 700, 700},
		{"a", "1 2", none, 60, 70}, {"a", "2", none, 70, 80}, {"b", "2", 80, 80, 90}, {"c", "3", none, 0, 0},
		{"c", "3", 500, 500, 600}, {"c", "3", 0, 0, 10},
		{"c", "3", 100, 100, 200}, {"c", "3", 300, 300, 400}, {"c", "3", 50, 50, 60}, {"c", "3", 30, 30, 40}, {"c", "3", 0, 10, 20}, {"c", "3", 0, 20, 20},
	} {
		s, _ := begin(file, step.after, step.url, strings.Fields(step.secrets)...)
		if s.at.After != step.want {
			t.Errorf("%+v begins after %d", step, s.at.After)
		}
		file = s.reaching(step.reaches)
	}
}

// A clone has the machine's name, the folder's path and inode, and perhaps the secret too. So has any copy, as far as a cursor knows.
func TestACursorOnAnExactCloneHoldsOnlyForTheVerySameReceiver(t *testing.T) {
	first, _ := begin(cursorFile{}, none, "a", "1")
	for receiver, want := range map[[2]string]uint64{
		{"a", "1"}: 20, {"user:password@a", "1"}: 20, {"b", "1"}: 0, {"a", "2"}: 0, {"a/b", "1"}: 0, {"a:8443", "1"}: 0, {"a?tenant=b", "1"}: 0,
	} {
		s, log := begin(first.reaching(20), none, receiver[0], receiver[1])
		if s.at.After != want || strings.Contains(log.String(), "had_reached=20") != (want == 0) {
			t.Errorf("%v begins after %d, and logs %q", receiver, s.at.After, log)
		}
	}
}

func TestAnAfterThatIsTakenOutIsNotForgottenInSilence(t *testing.T) {
	first, _ := begin(cursorFile{}, 500, "a", "1")
	if s, log := begin(first.reaching(600), none, "a", "1"); s.at.After != 600 || !strings.Contains(log.String(), "up_to=500") {
		t.Errorf("it begins after %d, and logs %q", s.at.After, log)
	}
}

// Under e0575b3, after was 5000 by mistake, events up to 6000 were sent, and after became 50. 537f0ad may have run since.
func TestAnAfterThatWasCorrectedBeforeAnUpgradeSkipsNothing(t *testing.T) {
	noted, _ := begin(cursorFile{}, 50, "a", "1")
	at := cursor{After: 6000, Sending: 6000}
	for _, file := range []cursorFile{{cursor: at}, {cursor: at, notes: noted.notes, Unnoted: 6000}} {
		s, _ := begin(file, 50, "a", "1")
		if again, _ := begin(s.reaching(70), 50, "a", "1"); s.at.After != 50 || again.at.After != 70 {
			t.Errorf("it begins after %d, and after %d at the next start", s.at.After, again.at.After)
		}
	}
}

// Under e0575b3, a wrong after was taken out. 537f0ad then gave the cursor notes that show nothing of that.
func TestACursorThatMayBeOlderThanItsNotesBeginsAgainOnce(t *testing.T) {
	plain, _ := begin(cursorFile{}, none, "a", "1")
	spared, _ := begin(cursorFile{}, 50, "a", "1")
	for _, c := range []struct {
		file      cursorFile
		oldLedger bool
		want      uint64
	}{{plain.reaching(6000), true, 0}, {plain.reaching(6000), false, 6000}, {spared.reaching(6000), true, 6000}, {cursorFile{}, true, 0}} {
		s, _ := begin(cursorFile{}, none, "a", "1")
		s.OldLedger = c.oldLedger
		if s.resume(c.file); s.at.After != c.want {
			t.Errorf("%+v begins after %d", c, s.at.After)
		}
		if s.resume(s.reaching(7000)); s.at.After != 7000 {
			t.Errorf("%+v begins after %d at the next start", c, s.at.After)
		}
	}
}

func TestOnlyARepeatPassesTheHorizon(t *testing.T) {
	for floor, want := range map[uint64]uint64{4500: 4500, 5500: 5000} {
		s, log := begin(cursorFile{cursor: cursor{After: 5000, Sending: 4000}}, 1, "a", "1")
		s.Source = forgetful{floor: floor}
		if m, err := s.composeNext(t.Context()); err != nil || m.through != want || !strings.Contains(log.String(), "beyond the horizon") {
			t.Errorf("under a floor of %d it goes on after %d, with %v, and logs %q", floor, m.through, err, log)
		}
		s.at.After = 5000
		if _, err := s.composeNext(t.Context()); err == nil {
			t.Error("it passes what it had never reached")
		}
	}
}

type forgetful struct {
	Source
	floor uint64
}

func (f forgetful) Read(context.Context, uint64, int) ([]api.Event, uint64, error) {
	return nil, 0, &history.BeyondHorizon{Floor: f.floor}
}
