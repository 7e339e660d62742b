package send

import "github.com/tidewater-ledger/tidewater/keys"

// StandsBy reports whether the Writer neither holds the generation, nor has asked or been told to.
func (c *Generation) StandsBy() bool { return c.signer == nil && !c.wanted }

// LongTerm returns the processor's present long-term key, or nil if the Writer does not hold it.
func (c *Generation) LongTerm() keys.Signer {
	public, _ := c.head.LongTermKey()
	return c.private(public)
}
