package ledger

import "github.com/tidewater-ledger/tidewater/canon"

// seed returns what a network's draws of seats and leaders start from. It is the hash that genesis had in version 2,
// and takes in nothing that has been added since. Every scripted test and every seed of the simulator depends on who
// sits where, so a new term of the scheme must not deal them all again.
func (g *Genesis) seed() canon.Hash {
	party := func(c *canon.Codec, p *Party) {
		canon.String(c, &p.Name, maxName)
		c.Fixed(p.Key[:])
	}
	return canon.SumOf("genesis", canon.Func(func(c *canon.Codec) {
		canon.Version(c, 2)
		canon.String(c, &g.Name, maxName)
		g.Params.Code(c)
		q := g.Quota
		q.OpenHolds = 1 << 16 // the default then
		canon.U32(c, &q.NewAccounts)
		canon.U64(c, &q.ProfileBytes)
		for _, bound := range []*uint32{&q.OpenHolds, &q.FrozenAccounts, &q.CostlyEntries, &q.BatchWork} {
			canon.U32(c, bound)
		}
		canon.U16(c, &g.Threshold)
		canon.List(c, &g.Operators, MaxValidators, party)
		canon.Values(c, &g.Validators, MaxValidators)
		canon.List(c, &g.Processors, MaxProcessors, func(c *canon.Codec, p *Processor) {
			party(c, &p.Party)
			canon.U32(c, &p.Accounts)
			canon.U64(c, &p.OpeningBalance)
			canon.Values(c, &p.Profiles, MaxAccounts/ProfilePage)
		})
		party(c, &g.Authority)
		canon.List(c, &g.Auditors, MaxProcessors, party)
	}))
}
