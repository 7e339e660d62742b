package ledger

// From protocol 6 on, the whole network has room for the open holds of quotasInAll of its largest quotas. Sixty full ones
// would not fit in a validator's memory. Half of the room is set aside in shares, in proportion to
// the quotas' OpenHolds, and the other half goes to whoever comes first. So quotas that together fit are never cut.
const (
	quotasInAll = 4
	// MaxHoldsInAll is the room of a network that was founded with the usual sizes.
	MaxHoldsInAll = quotasInAll * MaxOpenHolds
)

// mostHolds returns the largest OpenHolds that an amendment may give.
func (g *Genesis) mostHolds() int { return max(g.Params.Scale()*MaxOpenHolds, int(g.Quota.OpenHolds)) }

// checkQuota lets only a network that begins with room for holds, and has large blocks, be founded with larger quotas.
func (g *Genesis) checkQuota() error {
	if g.Params.Scale() > 1 && g.Protocol >= Protocol6 {
		return g.Quota.CheckUpTo(MaxFoundedHolds)
	}
	return g.Quota.CheckUnder(g.Params)
}

func (b *Books) holdsInAll() int { return quotasInAll * b.Roster.Genesis.mostHolds() }

// holdRoom returns a processor's Quota.OpenHolds, cut to what the network has left for it. It is asked as a bundle begins: no entry
// of that can add to another's holds.
func (b *Books) holdRoom(p ProcessorID, quota uint32) uint32 {
	if b.Roster.Protocol < Protocol6 {
		return quota
	}
	inAll := int64(b.holdsInAll())
	half, others := inAll/2, -int64(b.Of(p).OpenHolds)
	for i := range b.Books {
		others += int64(b.Books[i].OpenHolds)
	}
	if others+int64(quota) <= half { // as nearly always
		return quota
	}
	var quotas int64
	for i := range b.Books {
		quotas += int64(b.Quota(BookOwner(i)).OpenHolds)
	}
	share := func(of ProcessorID) int64 { return half * int64(b.Quota(of).OpenHolds) / max(quotas, 1) }
	common := half
	for i := range b.Books {
		if other := BookOwner(i); other != p {
			common -= max(int64(b.Books[i].OpenHolds)-share(other), 0)
		}
	}
	// The last bound matters only while holds are open that were placed under other shares, or under protocol 5.
	return uint32(max(min(int64(quota), share(p)+max(common, 0), inAll-others), 0))
}
