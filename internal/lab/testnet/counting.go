package testnet

import "github.com/tidewater-ledger/tidewater/keys"

// CountPossessions returns a scheme that counts the proofs of possession that it checks, which are most of what an amendment costs.
func CountPossessions(scheme keys.Scheme, count *int) keys.Scheme { return counting{scheme, count} }

type counting struct {
	keys.Scheme
	count *int
}

func (s counting) Possessed(key keys.VoteKey, proof keys.VoteSignature) bool {
	*s.count++
	return s.Scheme.Possessed(key, proof)
}
