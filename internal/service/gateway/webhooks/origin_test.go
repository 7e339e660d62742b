package webhooks

import (
	"log/slog"
	"testing"
)

func TestACursorPassesOnlyWhatItsOwnReceiverHasOrWasSpared(t *testing.T) {
	var file cursorFile
	for _, step := range []struct {
		url, secret   string
		after         int64
		want, reaches uint64
	}{
		{"a", "1", 0, 0, 20}, {"a", "1", 510, 510, 510}, {"a", "1", 51, 51, 60}, {"a", "1", 0, 60, 60}, {"a", "1", 700, 700, 700},
		{"b", "1", 0, 60, 70}, {"b", "2", 0, 70, 80}, {"c", "3", 0, 0, 0},
	} {
		s := sender{Webhook: Webhook{URL: "https://" + step.url, Secrets: []string{step.secret}, After: step.after}, log: slog.New(slog.DiscardHandler)}
		s.resume(file)
		if s.applySettings(); s.at.After != step.want {
			t.Errorf("%+v begins after %d", step, s.at.After)
		}
		file = cursorFile{cursor: cursor{After: step.reaches}, origin: s.origin}
	}
}
