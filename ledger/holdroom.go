package ledger

// MaxHoldsInAll bounds the open holds of the whole network from protocol 6 on, when multiplied by Params.Scale. Sixty full quotas would be
// fifteen times as many, and would not fit in a validator's memory. Half of the room is set aside in shares, in proportion to
// the quotas' OpenHolds, and the other half goes to whoever comes first. So quotas that together fit are never cut.
const MaxHoldsInAll = 1 << 20

func (b *Books) holdsInAll() int { return b.Roster.Genesis.Params.Scale() * MaxHoldsInAll }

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
