package webhooks

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
)

// origin has the settings under which a cursor got where it is. Under others, its receiver may lack events that it has passed.
type origin struct {
	// Receiver has digests of the URL's host and path, and then of each secret. Query is one of the URL's query.
	Receiver []string `json:"receiver,omitempty"`
	Query    string   `json:"query,omitempty"`
	// Folder is the inode of the cursor's folder, which a copy does not have. A snapshot does, but is used beside the
	// original, and so in another Place: that is a digest of the machine's name and the folder's path.
	Folder uint64 `json:"folder,omitempty"`
	Place  string `json:"place,omitempty"`
	// Mount is a digest of the running kernel and the folder's device, on Linux. It outlasts a container and its name.
	Mount string `json:"mount,omitempty"`
	// Unnoted is how far a cursor without notes had come, if it has gone back from there.
	Unnoted uint64 `json:"unnoted,omitempty"`
	skip           // the latest
	Earlier []skip `json:"skipped_earlier,omitempty"`
}

// skip says that the events after From and up to To were passed only for the setting after.
type skip struct {
	From uint64 `json:"skipped_from,omitempty"`
	To   uint64 `json:"skipped_to,omitempty"`
}

// present returns the origin of a cursor that begins now.
func (s *sender) present() (o origin) {
	digest := func(name string) string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte("webhook receiver "+name))) }
	to, _ := url.Parse(s.URL) // Load has checked it. A password in it could be guessed from a digest
	for _, name := range append([]string{to.Host + to.Path}, s.Secrets...) {
		o.Receiver = append(o.Receiver, digest(name))
	}
	o.Query = digest(to.RawQuery)[:8] // too short to confirm a guess of a password there
	machine, _ := os.Hostname()       // without either, the place is only a weaker sign
	path, _ := filepath.Abs(s.Dir)
	o.Place = digest(machine + " " + path)
	if folder, err := os.Stat(s.Dir); err == nil {
		stat := folder.Sys().(*syscall.Stat_t)
		o.Folder = stat.Ino
		if boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil {
			o.Mount = digest(fmt.Sprint(string(boot), stat.Dev, path))
		}
	}
	return o
}

// sameReceiver lets a receiver move, or change its secrets, while its gateway stays. In a copy of the folder, either may
// be another gateway's receiver.
func (o origin) sameReceiver(now origin) bool {
	if len(o.Receiver) == 0 {
		return true
	}
	address := o.Receiver[0] == now.Receiver[0]
	secret := slices.ContainsFunc(now.Receiver[1:], func(digest string) bool { return slices.Contains(o.Receiver, digest) })
	stayed := o.Place == "" || o.Place == now.Place || o.Mount != "" && o.Mount == now.Mount
	if o.Folder != 0 && o.Folder != now.Folder || !stayed {
		return address && secret && o.Query == now.Query
	}
	return address || secret
}

// resume takes a saved cursor, as far as it holds under the present settings.
func (s *sender) resume(file cursorFile) {
	if !file.sameReceiver(s.present()) {
		s.log.Warn("a webhook's cursor may be of another receiver, so its events are sent again", "file", s.cursorPath())
		return
	}
	if file.Receiver == nil && s.After != nil {
		// e0575b3 took no notes. Since its last message it has passed only what had no event, or what a higher after spared.
		file.skip, file.Unnoted = skip{0, s.after()}, file.After
		file.After = min(file.After, max(file.Sending, s.after()))
	}
	s.at, s.origin.Unnoted = file.cursor, file.Unnoted
	for _, passed := range append(file.Earlier, file.skip) {
		// An after that is lowered was a mistake. One that is taken out once events have followed it has done its work.
		if s.after() < passed.To && (s.After != nil || file.After <= passed.To) {
			s.at, s.origin.Unnoted = cursor{After: min(passed.From, file.After)}, 0
			return
		}
		s.origin.note(passed)
	}
}

func (o *origin) note(next skip) {
	if next.From == o.To {
		next.From = o.From
	} else if o.To != 0 {
		o.Earlier = append(o.Earlier, o.skip)
	}
	o.skip = next
}

func (s *sender) applySettings() {
	if after := s.after(); after > s.at.After {
		s.origin.note(skip{s.at.After, after})
		s.at.After = after
	}
	now := s.present()
	s.origin.Receiver, s.origin.Query, s.origin.Folder, s.origin.Place, s.origin.Mount = now.Receiver, now.Query, now.Folder, now.Place, now.Mount
}

// composeNext lets a cursor that has gone back for want of notes stop at the horizon. Nearly every such cursor was sound.
func (s *sender) composeNext(ctx context.Context) (message, error) {
	m, err := s.compose(ctx, s.at, 0)
	if beyond, is := errors.AsType[*history.BeyondHorizon](err); is && s.at.After < s.origin.Unnoted {
		return message{through: min(beyond.Floor, s.origin.Unnoted)}, nil
	}
	return m, err
}

func (w *Webhook) after() uint64 {
	if w.After == nil {
		return 0
	}
	return uint64(*w.After)
}
