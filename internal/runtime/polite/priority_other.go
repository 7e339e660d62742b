//go:build !linux

package polite

// priority does nothing outside Linux.
type priority struct{}

func ownPriority() *priority     { return nil }
func processPriority() *priority { return nil }
func (*priority) lower()         {}
func (*priority) restore() error { return nil }

func rankGroup(Rank) bool { return true }
func ownsGroup() bool     { return false }
