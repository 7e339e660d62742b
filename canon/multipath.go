package canon

// MultiPath leads from several leaves to the root of a WideTree. Siblings has only the nodes that do not follow from those
// leaves, level by level and from left to right. For one leaf they are those of its WidePath.
type MultiPath struct {
	Indexes  []uint32 `json:"indexes"` // ascending
	Leaves   uint32   `json:"leaves"`
	Siblings []Hash   `json:"siblings,omitempty"`
}

// MultiPath returns the path of the leaves at some ascending indexes, which it keeps.
func (t WideTree) MultiPath(indexes []uint32) MultiPath {
	p := MultiPath{Indexes: indexes, Leaves: uint32(len(t[0]))}
	for _, level := range t {
		var parents []uint32
		for len(indexes) > 0 {
			parent := indexes[0] / Fanout
			for i := parent * Fanout; i < min((parent+1)*Fanout, uint32(len(level))); i++ {
				if len(indexes) > 0 && indexes[0] == i {
					indexes = indexes[1:]
				} else {
					p.Siblings = append(p.Siblings, level[i])
				}
			}
			parents = append(parents, parent)
		}
		indexes = parents
	}
	return p
}

// knownNode is a node that follows from some of a MultiPath's leaves, with the paths of those.
type knownNode struct {
	index uint64
	hash  Hash
	paths []WidePath
}

// Split returns each leaf's own path; ok is false if the MultiPath has the wrong shape.
func (p *MultiPath) Split(leaves []Hash) (paths []WidePath, ok bool) {
	if len(leaves) == 0 || len(leaves) != len(p.Indexes) {
		return nil, false
	}
	paths = make([]WidePath, len(leaves))
	known := make([]knownNode, len(leaves))
	for i, index := range p.Indexes {
		if index >= p.Leaves || i > 0 && index <= p.Indexes[i-1] {
			return nil, false
		}
		paths[i], known[i] = WidePath{Index: index, Leaves: p.Leaves}, knownNode{uint64(index), leaves[i], paths[i : i+1]}
	}
	siblings := p.Siblings
	for width := uint64(p.Leaves); width > 1; width = (width + Fanout - 1) / Fanout {
		var parents []knownNode
		for len(known) > 0 {
			first, children, n := known[0].index/Fanout*Fanout, make([]Hash, 0, Fanout), 0
			for i := first; i < min(first+Fanout, width); i++ {
				switch {
				case n < len(known) && known[n].index == i:
					children, n = append(children, known[n].hash), n+1
				case len(siblings) == 0:
					return nil, false
				default:
					children, siblings = append(children, siblings[0]), siblings[1:]
				}
			}
			parents, known = append(parents, parentOf(known[:n], children)), known[n:]
		}
		known = parents
	}
	return paths, len(siblings) == 0
}

// parentOf adds a level to the paths of some of a node's children.
func parentOf(known []knownNode, children []Hash) knownNode {
	count := 0
	for _, node := range known {
		own := node.index % Fanout
		for i := range node.paths {
			path := &node.paths[i]
			path.Siblings = append(append(path.Siblings, children[:own]...), children[own+1:]...)
		}
		count += len(node.paths)
	}
	return knownNode{known[0].index / Fanout, branch(children), known[0].paths[:count]}
}
