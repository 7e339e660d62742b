package main

import (
	"cmp"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func init() {
	register("keygen", "Make a secret key, and add its public half to a descriptor.", &keygenCommand{})
}

type keygenCommand struct {
	Role string `arg:"" enum:"operator,validator,processor,auditor,authority" help:"One of ${enum}."`
	Name string `arg:"" help:"The holder's name."`

	Dir        string `default:"." help:"The folder for the key. A validator's needs operator.key in it."`
	Descriptor string `placeholder:"FILE" help:"The descriptor to add to (default: descriptor.json in the folder)."`
	Genesis    string `placeholder:"FILE" help:"The network that the key is to join by an amendment. Founders leave it out."`
	// A key in an HSM cannot be copied; that gain was not measured. A signature takes 420 to 460 µs through SoftHSM, against 24 in
	// memory. It is off since it needs an HSM, and a program that is not statically linked. Turn it on where a long-term key must
	// not lie in a file. See journal/hsm.md.
	PKCS11         string `name:"pkcs11" placeholder:"URI" help:"Keep an operator's, a processor's or the authority's key in an HSM. Name a token to make a key there, or a key to use it."`
	Region         string `help:"A validator's region."`
	Address        string `placeholder:"HOST:PORT" help:"Where others reach a validator."`
	Accounts       uint32 `help:"The accounts that a founding processor brings."`
	OpeningBalance int64  `help:"What each of them holds, in minor units."`
}

func (c *keygenCommand) Run(out *output) error {
	folder := founding.Folder(c.Dir)
	descriptor := cmp.Or(c.Descriptor, folder.Descriptor())
	var network canon.Hash
	if c.Genesis != "" {
		genesis, err := config.LoadGenesis(c.Genesis)
		if err != nil {
			return err
		}
		network = genesis.Hash()
	}
	m, err := folder.Generate(founding.Member{
		Role: founding.Role(c.Role), Party: ledger.Party{Name: c.Name}, Region: c.Region, Address: c.Address,
		Accounts: c.Accounts, OpeningBalance: c.OpeningBalance, Network: network,
	}, descriptor, c.PKCS11)
	if err != nil {
		return err
	}
	file := folder.KeyFile(m.Role, m.Name)
	advice := "Keep " + file + " secret."
	if c.PKCS11 != "" {
		advice = "It is in the HSM, and " + file + " has its URI."
	}
	return out.print(map[string]any{"key": m.Key, "key_file": file, "descriptor": descriptor},
		"%s %s has key %x\n%s Publish %s.", m.Role, m.Name, m.Key, advice, descriptor)
}
