package store

import (
	"errors"
	"fmt"
	"slices"
)

const tentativeName, tentativeCopy = "tentative", "tentative-%d"

// tentativeMark has the first segment of a restoration that has not finished. Nothing else tells those blocks from true
// ones, so the number is also in the name of an empty file, which takes no read.
type tentativeMark struct {
	mark
	copies []uint64
}

// read fails only if there is a mark that cannot be read, and no copy.
func (m *tentativeMark) read(root folder) error {
	names, err := root.fs.List(root.path)
	if m.dir, m.name = root, tentativeName; err != nil {
		return err
	}
	for _, name := range names {
		var first uint64
		if _, err := fmt.Sscanf(name, tentativeCopy, &first); err == nil && !isDraft(name) {
			m.copies = append(m.copies, first)
		}
	}
	if !slices.Contains(names, tentativeName) {
		return nil
	}
	if err := m.open(root, tentativeName); err != nil || len(m.copies) == 0 {
		return errors.Join(err, m.unread)
	}
	if m.doubtful() {
		m.value.Store(slices.Max(m.copies))
	}
	return nil
}

func (m *tentativeMark) begin(first uint64) error {
	m.copies = append(m.copies, first)
	if err := m.dir.save(fmt.Sprintf(tentativeCopy, first)); err != nil {
		return err
	}
	return m.set(first)
}

func (m *tentativeMark) end() error {
	if err := m.clear(); err != nil {
		return err
	}
	for _, first := range m.copies {
		if err := m.dir.remove(fmt.Sprintf(tentativeCopy, first)); err != nil {
			return err
		}
	}
	m.copies = nil
	return nil
}
