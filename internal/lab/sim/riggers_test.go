package sim

import "testing"

func TestLiarsThatPickWhoSignsCannotRigADraw(t *testing.T) {
	requireReached(t, sweep(t, *seeds/15, only(t, "rigged-draw")), "signer left out", "liar: abstainer", "epoch")
}
