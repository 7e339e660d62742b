package webhooks

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// cursor says how far a webhook has got. Losing it, or finding an old one, only repeats events.
type cursor struct {
	// After is a position up to which the receiver has taken every event.
	After uint64 `json:"after"`
	// Sending, if it is beyond After, is the last event of a message that the receiver may have seen. A restart makes the same message.
	Sending uint64 `json:"sending"`
	// Previous is the last event of the message before that one, or 0 if that is not known.
	Previous uint64 `json:"previous,omitempty"`
}

type cursorFile struct {
	cursor
	Check string `json:"check"` // against damage, and files of another ledger, which could skip events
	notes
	// Unnoted marks a cursor that 537f0ad took over from a release that kept no notes. It is only read.
	Unnoted uint64 `json:"unnoted,omitempty"`
}

// digest names two positions of this processor in this ledger.
func (s *sender) digest(a, b uint64) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "webhook 1 %x %d %d %d", s.Network[:], s.Processor, a, b))
	return fmt.Sprintf("%x", hash[:16])
}

func (s *sender) cursorPath() string { return filepath.Join(s.Dir, s.Name+".json") }

func (s *sender) load() error {
	var file cursorFile
	text, err := os.ReadFile(s.cursorPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	if err == nil && (json.Unmarshal(text, &file) != nil || file.Check != s.digest(file.After, file.Sending)) {
		file = cursorFile{}
		s.log.Warn("a webhook's cursor is damaged or of another ledger, so its events are sent again", "file", s.cursorPath())
	}
	s.resume(file)
	s.position.Set(float64(s.at.After))
	return nil
}

// save does not hold up deliveries if it fails.
func (s *sender) save() {
	s.saved = time.Now()
	err := durable.MkdirAll(s.Dir, 0o700)
	if err == nil {
		err = durable.WriteJSON(s.cursorPath(), cursorFile{cursor: s.at, Check: s.digest(s.at.After, s.at.Sending), notes: s.notes}, 0o600)
	}
	if err != nil {
		s.diskReminders.Do(func() {
			s.log.Error("a webhook's cursor cannot be saved, so a restart will repeat events", "error", err)
		})
	}
}
