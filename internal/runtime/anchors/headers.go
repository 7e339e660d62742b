package anchors

import (
	"errors"
	"os"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Headers is a file with the hash of each header of the log from height 1 on, end to end. It confirms what former fleets have sealed,
// which no anchor can. It is trusted as genesis is. Damage can only keep it from confirming a header.
type Headers string

const hashSize = int64(len(canon.Hash{}))

// HeadersBeside returns the file that commands read along with a genesis.
func HeadersBeside(genesis string) Headers { return Headers(genesis + ".headers") }

// Has reports whether the file exists, and lists a header.
func (path Headers) Has(h *proof.Header) bool {
	file, err := os.Open(string(path))
	if err != nil {
		return false
	}
	defer file.Close()
	var listed canon.Hash
	_, err = file.ReadAt(listed[:], int64(h.Height-1)*hashSize)
	return err == nil && listed == h.Hash()
}

// Extend adds the headers whose seals a trust does not confirm for ever, if there are any. Fetch gives one or more, from a height on.
func (path Headers) Extend(t proof.Trust, fetch func(from uint64) ([]canon.Hash, error)) (err error) {
	if upholdsAll(t) {
		return nil
	}
	file, err := os.OpenFile(string(path), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for count := info.Size() / hashSize; uint64(count) < t.Since.Height; {
		hashes, err := fetch(uint64(count) + 1)
		if err != nil {
			return err
		}
		var data []byte
		for _, hash := range hashes {
			data = append(data, hash[:]...)
		}
		_, err = file.WriteAt(data, count*hashSize)
		if err := errors.Join(err, file.Sync()); err != nil {
			return err
		}
		count += int64(len(hashes))
	}
	return nil
}

func upholdsAll(t proof.Trust) bool {
	for n := range t.Roster.Amendments {
		if !t.Roster.Upholds(t.Roster.After(n)) {
			return false
		}
	}
	return true
}
