package webhooks

import (
	"log/slog"
	"testing"
)

func TestACursorPassesOnlyWhatItsOwnReceiverHasOrWasSpared(t *testing.T) {
	const none = -1
	var file cursorFile
	for _, step := range []struct {
		url, secret   string
		after         int64
		want, reaches uint64
	}{
		{"a", "1", none, 0, 20}, {"a", "1", 510, 510, 510}, {"a", "1", 51, 51, 60}, {"a", "1", none, 60, 60}, {"a", "1", 700, 700, 700},
		{"b", "1", none, 60, 70}, {"b", "2", none, 70, 80}, {"c", "3", none, 0, 0},
		{"c", "3", 500, 500, 600}, {"c", "3", 0, 0, 10},
		{"c", "3", 100, 100, 200}, {"c", "3", 300, 300, 400}, {"c", "3", 50, 50, 60}, {"c", "3", 30, 30, 40}, {"c", "3", 0, 10, 20}, {"c", "3", 0, 20, 20},
	} {
		s := sender{Webhook: Webhook{URL: "https://" + step.url, Secrets: []string{step.secret}}, log: slog.New(slog.DiscardHandler)}
		if step.after != none {
			s.After = &step.after
		}
		s.resume(file)
		if s.applySettings(); s.at.After != step.want {
			t.Errorf("%+v begins after %d", step, s.at.After)
		}
		file = cursorFile{cursor: cursor{After: step.reaches}, origin: s.origin}
	}
}

func TestACursorInACopiedFolderHoldsOnlyForTheVerySameReceiver(t *testing.T) {
	begin := func(folder, url, secret string, file cursorFile) *sender {
		s := &sender{Webhook: Webhook{URL: "https://" + url, Secrets: []string{secret}}, log: slog.New(slog.DiscardHandler)}
		s.Dir = folder
		s.resume(file)
		s.applySettings()
		return s
	}
	own, copied := t.TempDir(), t.TempDir()
	file := cursorFile{cursor: cursor{After: 20}, origin: begin(own, "a", "1", cursorFile{}).origin}
	for receiver, want := range map[[2]string]uint64{{"a", "1"}: 20, {"b", "1"}: 0, {"a", "2"}: 0, {"a?tenant=b", "1"}: 0} {
		if stayed, moved := begin(own, receiver[0], receiver[1], file), begin(copied, receiver[0], receiver[1], file); stayed.at.After != 20 || moved.at.After != want {
			t.Errorf("%v begins after %d, and after %d in a copy", receiver, stayed.at.After, moved.at.After)
		}
	}
}

func TestACursorWithoutNotesIsLoweredIfItHasSentNothing(t *testing.T) {
	for at, want := range map[cursor]uint64{{After: 5000}: 1, {After: 5000, Sending: 4000}: 5000} {
		s := sender{Webhook: Webhook{URL: "https://a", After: new(int64(1))}}
		s.resume(cursorFile{cursor: at})
		if s.applySettings(); s.at.After != want {
			t.Errorf("%+v begins after %d", at, s.at.After)
		}
	}
}
