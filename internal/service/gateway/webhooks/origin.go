package webhooks

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"os"
	"slices"
	"syscall"
)

// origin has the settings under which a cursor got where it is. Under others, its receiver may lack events that it has passed.
type origin struct {
	// Receiver has digests of the URL's host and path, and then of each secret. Query is one of the URL's query.
	Receiver []string `json:"receiver,omitempty"`
	Query    string   `json:"query,omitempty"`
	// Folder is the inode of the cursor's folder, which a copy does not have.
	Folder  uint64 `json:"folder,omitempty"`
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
	if folder, err := os.Stat(s.Dir); err == nil {
		o.Folder = folder.Sys().(*syscall.Stat_t).Ino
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
	if o.Folder != 0 && o.Folder != now.Folder {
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
	if file.Receiver == nil && file.Sending == 0 && s.After != nil {
		file.skip = skip{0, file.After} // e0575b3 took no notes, but its cursor shows that nothing was ever sent
	}
	s.at = file.cursor
	for _, passed := range append(file.Earlier, file.skip) {
		// An after that is lowered was a mistake. One that is taken out once events have followed it has done its work.
		if s.after() < passed.To && (s.After != nil || file.After <= passed.To) {
			s.at = cursor{After: min(passed.From, file.After)}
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
	s.origin.Receiver, s.origin.Query, s.origin.Folder = now.Receiver, now.Query, now.Folder
}

func (w *Webhook) after() uint64 {
	if w.After == nil {
		return 0
	}
	return uint64(*w.After)
}
