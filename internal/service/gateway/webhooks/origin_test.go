package webhooks

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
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

// A second name for the folder has its inode, as a mounted snapshot does.
func TestACursorInASnapshotHoldsOnlyForTheVerySameReceiver(t *testing.T) {
	own, snapshot := t.TempDir(), filepath.Join(t.TempDir(), "snapshot")
	if err := os.Symlink(own, snapshot); err != nil {
		t.Fatal(err)
	}
	at := func(folder, url string) origin {
		return (&sender{Options: Options{Dir: folder}, Webhook: Webhook{URL: url, Secrets: []string{"1"}}}).present()
	}
	if saved := at(own, "https://a"); saved.sameReceiver(at(snapshot, "https://b")) || !saved.sameReceiver(at(snapshot, "https://a")) {
		t.Error("it is taken for another receiver's cursor, or not for its own")
	}
}

func TestACursorWithoutNotesPassesNothingThatWasNeverSent(t *testing.T) {
	begin := func(after int64, file cursorFile) *sender {
		s := &sender{Webhook: Webhook{URL: "https://a", After: &after, Batch: 1}}
		s.resume(file)
		s.applySettings()
		return s
	}
	for at, want := range map[cursor]uint64{{After: 5000}: 1, {After: 5000, Sending: 4000}: 4000, {After: 5000, Sending: 5001}: 5000} {
		if s := begin(1, cursorFile{cursor: at}); s.at.After != want {
			t.Errorf("%+v begins after %d", at, s.at.After)
		}
	}
	upgraded := begin(5000, cursorFile{cursor: cursor{6000, 6000}})
	if corrected := begin(50, cursorFile{cursor: upgraded.at, origin: upgraded.origin}); upgraded.at.After != 6000 || corrected.at.After != 50 {
		t.Errorf("it begins after %d, and after %d once after is corrected", upgraded.at.After, corrected.at.After)
	}
	for _, sent := range []uint64{0, 4000} {
		quiet := begin(1, cursorFile{cursor: cursor{5000, sent}})
		quiet.Source = forgetful{floor: 4500}
		if m, err := quiet.composeNext(t.Context()); err != nil || m.through != 4500 {
			t.Errorf("if it has sent nothing since %d, beyond the horizon, it goes on after %d, with %v", sent, m.through, err)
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

// Under e0575b3, after was 5000 by mistake, events up to 6000 were sent, and after became 50.
func TestAnAfterThatWasCorrectedBeforeAnUpgradeSkipsNothing(t *testing.T) {
	after := int64(50)
	s := &sender{Webhook: Webhook{URL: "https://a", After: &after}}
	s.resume(cursorFile{cursor: cursor{After: 6000, Sending: 6000}})
	s.applySettings()
	expected.Require(t, s.at.After == 50, "it begins after %d", s.at.After)
}

// A clone has the machine's name, the folder's path and inode, and here the secret too.
func TestACursorOnAnExactCloneHoldsOnlyForTheVerySameReceiver(t *testing.T) {
	s := &sender{Options: Options{Dir: t.TempDir()}, Webhook: Webhook{URL: "https://a", Secrets: []string{"1"}}, log: slog.New(slog.DiscardHandler)}
	file := cursorFile{cursor: cursor{After: 20}, origin: s.present()}
	s.URL = "https://b"
	s.resume(file)
	expected.Require(t, s.at.After == 0, "the other receiver begins after %d", s.at.After)
}
