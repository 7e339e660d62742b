package sim

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/proof"
)

// folder is what a client keeps on its disk.
type folder struct {
	*writer.MemoryIndex
	seal *proof.Sealed
	seen writer.Sighting
}

func newFolder() *folder { return &folder{MemoryIndex: writer.NewMemoryIndex(1)} }

func (f *folder) LastSeal() *proof.Sealed           { return f.seal }
func (f *folder) LastSighting() writer.Sighting     { return f.seen }
func (f *folder) NoteSighting(seen writer.Sighting) { f.seen = seen }

func (f *folder) KeepSeal(s *proof.Sealed) error {
	f.seal = s
	return nil
}
