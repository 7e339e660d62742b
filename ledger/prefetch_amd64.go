//go:build !purego

package ledger

// prefetch asks for values to be brought into the cache. Unlike a load, that holds up no later instruction. Go has no way to say it.
//
//go:noescape
func prefetch(values []*int64)

//go:noescape
func prefetchWords(values []*uint64)
