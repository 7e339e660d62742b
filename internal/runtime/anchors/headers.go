package anchors

import (
	"errors"
	"os"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Headers is a file with the hash of each header of the log from height 1 on, end to end. It confirms what former fleets have sealed,
// which no anchor can. It is trusted as genesis is. Damage can only keep it from confirming a header.
type Headers string

const hashSize = int64(len(canon.Hash{}))

// HeadersBeside returns the file that commands read along with a genesis.
func HeadersBeside(genesis string) Headers { return Headers(genesis + ".headers") }

// Has reports whether the file exists, and lists a header.
func (path Headers) Has(h *proof.Header) bool { return path.lists(h.Mark()) }

func (path Headers) lists(m proof.Mark) bool {
	file, err := os.Open(string(path))
	if err != nil {
		return false
	}
	defer file.Close()
	var listed canon.Hash
	_, err = file.ReadAt(listed[:], int64(m.Height-1)*hashSize)
	return err == nil && listed == m.Header
}

// Lacks reports whether a trust leaves seals unconfirmed that the file does not reach.
func (path Headers) Lacks(t proof.Trust) bool { return !upholdsAll(t) && !path.lists(t.Since) }

var errOtherHeaders = errors.New("the validator's headers do not lead from genesis to the anchor")

// Write replaces the file, unless the trust needs none. Fetch gives one or more headers from a height on, and is not trusted: the list
// is a draft until it has led to the trust's own header. If fetch fails, the next call goes on with that draft.
func (path Headers) Write(t proof.Trust, fetch func(from uint64) ([]proof.Header, error)) (err error) {
	if upholdsAll(t) {
		return nil
	}
	draft, err := os.OpenFile(string(path)+".new", os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, draft.Close()) }()
	err = fill(draft, t, fetch)
	// After a failed sync the page cache may show what the disk lacks, so no later call may go on from there.
	if unsynced := draft.Sync(); unsynced != nil || errors.Is(err, errOtherHeaders) {
		return errors.Join(err, unsynced, os.Remove(draft.Name()))
	} else if err != nil {
		return err
	}
	return durable.Rename(draft.Name(), string(path))
}

func fill(draft *os.File, t proof.Trust, fetch func(from uint64) ([]proof.Header, error)) error {
	info, err := draft.Stat()
	if err != nil {
		return err
	}
	count, last := min(uint64(info.Size()/hashSize), t.Since.Height), t.Roster.Network
	if count > 0 {
		if _, err := draft.ReadAt(last[:], int64(count-1)*hashSize); err != nil {
			return err
		}
	}
	for count < t.Since.Height {
		headers, err := fetch(count + 1)
		if err != nil {
			return err
		}
		var data []byte
		for _, h := range headers[:min(uint64(len(headers)), t.Since.Height-count)] {
			if h.Previous != last {
				return errOtherHeaders
			}
			last = h.Hash()
			data = append(data, last[:]...)
		}
		if _, err := draft.WriteAt(data, int64(count)*hashSize); err != nil {
			return err
		}
		count += uint64(int64(len(data)) / hashSize)
	}
	if last != t.Since.Header {
		return errOtherHeaders
	}
	return draft.Truncate(int64(count) * hashSize)
}

func upholdsAll(t proof.Trust) bool {
	for n := range t.Roster.Amendments {
		if !t.Roster.Upholds(t.Roster.After(n)) {
			return false
		}
	}
	return true
}
