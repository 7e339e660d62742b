package memfleet

import (
	"os"

	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// NewKey gives every later start of a founding validator another key, and returns its description for an amendment.
func (v *Validator) NewKey() founding.Member {
	f, old := v.fleet, v.fleet.Genesis.Validators[v.ID]
	folder := founding.Folder(f.t.TempDir())
	operator, err := os.ReadFile(f.Dir.OperatorKey(int(old.Operator)))
	f.must(err)
	f.must(os.WriteFile(folder.KeyFile(founding.Operator, ""), operator, 0o600))
	m, err := folder.Generate(founding.Member{
		Role: founding.Validator, Party: ledger.Party{Name: "new"}, Region: old.Region, Address: old.Address, Network: f.Genesis.Hash(),
	}, folder.Descriptor(), "")
	f.must(err)
	f.must(os.Rename(folder.KeyFile(m.Role, m.Name), f.Dir.ValidatorKey(v.ID)))
	return m
}
