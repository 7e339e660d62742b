package wire

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// FolderID tells apart the folders of one processor's clients. A folder's is odd, and zero is none.
// Any other stands for a group of folders: it is the exclusive or of theirs, without the last bit.
type FolderID uint32

func (f FolderID) isGroup() bool { return f&1 == 0 }

// Standbys has the folders of other clients that were running, and so may have taken over. Unused places are zero.
type Standbys [4]FolderID

// StandbysOf names some different folders and groups, however many. Only folders are put in a new group, since one that is in a
// group already would cancel out.
func StandbysOf(all []FolderID) (s Standbys) {
	if len(all) > len(s) {
		var group FolderID
		for _, f := range all {
			if !f.isGroup() {
				group ^= f &^ 1
			}
		}
		all = slices.DeleteFunc(slices.Clone(all), func(f FolderID) bool { return !f.isGroup() || f == group })
		if group != 0 {
			all = append(all, group)
		}
	}
	if copy(s[:], all) < len(all) {
		s[0] = nobody
	}
	return s
}

// nobody is the folder that a word waits for if it cannot name its standbys.
const nobody FolderID = math.MaxUint32

// mostInGroup is how many of the folders that were heard last may make up a group. Each doubles the chance that one
// is made up by accident, which is 1 in 16,384 with so many.
const mostInGroup = 17

// Among reports whether all the standbys are among some folders.
func (s Standbys) Among(heard []FolderID) bool {
	var basis []FolderID
	reduce := func(f FolderID) FolderID { // to zero, if some of the folders make it up
		for _, b := range basis {
			f = min(f, f^b)
		}
		return f
	}
	for _, f := range heard[max(len(heard)-mostInGroup, 0):] {
		basis = append(basis, reduce(f&^1))
	}
	return !slices.ContainsFunc(s[:], func(f FolderID) bool { return !slices.Contains(heard, f) && (!f.isGroup() || reduce(f) != 0) })
}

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
