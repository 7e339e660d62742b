package gateway

import (
	"github.com/tidewater-ledger/tidewater/client/diskindex"
	"github.com/tidewater-ledger/tidewater/proof"
)

// slowIndex is an index under Config.BeforeSaving.
type slowIndex struct {
	*diskindex.Index
	before func()
}

func (x slowIndex) KeepSeal(s *proof.Sealed) error {
	if x.before != nil {
		x.before()
	}
	return x.Index.KeepSeal(s)
}
