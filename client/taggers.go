package client

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/keys"
)

// Taggers returns those of Options.Taggers and AddTagger.
func (c *Keyring) Taggers() []keys.Tagger {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.taggers)
}

// AddTagger gives a running client one more of Options.Taggers.
func (c *Keyring) AddTagger(t keys.Tagger) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.taggers, t) {
		c.taggers = append(c.taggers, t)
	}
}
