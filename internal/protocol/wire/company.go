package wire

import (
	"bytes"
	"encoding/binary"
)

// FolderID tells apart the folders of one processor's clients. Zero is none.
type FolderID uint32

// Standbys has the folders of other clients that were running, and so may have taken over. Unused places are zero.
type Standbys [4]FolderID

// Company says which of a processor's clients an Observation is from, and who else must be heard before it counts.
type Company struct {
	Generation uint64 // that the client held at the header which it names
	Self       FolderID
	Standbys   Standbys
}

// KnowsGeneration is false for a folder that is a copy, or that an earlier release wrote last.
func (c *Company) KnowsGeneration() bool { return c.Generation != 0 || c.Self != 0 }

// companyMark begins a Company that stands in the place of an Observation's Roster. Programs that know of none take it for
// a roster that they have never seen, which means nothing to them.
const companyMark = "\xffco\xff"

// SetCompany is for an Observation that names no roster.
func (m *Observation) SetCompany(c Company) {
	_, _ = binary.Encode(m.Roster[copy(m.Roster[:], companyMark):], binary.BigEndian, c) // it just fits
}

// Company returns what SetCompany was given, if anything.
func (m *Observation) Company() (c Company, found bool) {
	rest, found := bytes.CutPrefix(m.Roster[:], []byte(companyMark))
	if found {
		_, _ = binary.Decode(rest, binary.BigEndian, &c)
	}
	return c, found
}
