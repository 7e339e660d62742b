package webhooks

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"slices"
)

// origin has the settings under which a cursor got where it is. Under others, its receiver may lack events that it has passed.
type origin struct {
	// Receiver has digests of the URL and of each secret. A receiver that keeps any of them is the same one.
	Receiver []string `json:"receiver,omitempty"`
	// The events after SkippedFrom and up to SkippedTo were passed only for the setting after.
	SkippedFrom uint64 `json:"skipped_from,omitempty"`
	SkippedTo   uint64 `json:"skipped_to,omitempty"`
}

func (s *sender) receiver() (digests []string) {
	to, _ := url.Parse(s.URL) // Load has checked it. A password in it could be guessed from a digest
	for _, name := range append([]string{to.Host + to.Path}, s.Secrets...) {
		digests = append(digests, fmt.Sprintf("%.16x", sha256.Sum256([]byte("webhook receiver "+name))))
	}
	return digests
}

// resume takes a saved cursor, as far as it holds under the present settings.
func (s *sender) resume(file cursorFile) {
	if file.Receiver != nil && !slices.ContainsFunc(s.receiver(), func(digest string) bool { return slices.Contains(file.Receiver, digest) }) {
		s.log.Warn("a webhook's cursor is of a receiver with another URL and other secrets, so its events are sent again", "file", s.cursorPath())
		return
	}
	s.at, s.origin = file.cursor, file.origin
	// An after that is lowered was a mistake. One that is taken out once events have followed it has done its work.
	if after := uint64(s.After); after < file.SkippedTo && (after > 0 || file.After <= file.SkippedTo) {
		s.at, s.origin = cursor{After: min(file.SkippedFrom, file.After)}, origin{}
	}
}

func (s *sender) applySettings() {
	if after := uint64(s.After); after > s.at.After {
		if s.at.After != s.origin.SkippedTo {
			s.origin.SkippedFrom = s.at.After
		}
		s.at.After, s.origin.SkippedTo = after, after
	}
	s.origin.Receiver = s.receiver()
}
