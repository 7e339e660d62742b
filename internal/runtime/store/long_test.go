//go:build long

package store

import "testing"

func TestPowerLossAtEveryWrite(t *testing.T)    { told().losePowerAtWrites(t, 1) }
func TestFailedWriteStopsTheStore(t *testing.T) { told().failWrites(t, 1) }
func TestPowerLossAfterARestart(t *testing.T)   { told().losePowerAfterRestarts(t, 1) }
func TestFlippedBits(t *testing.T)              { told().flipBits(t, 1) }
func TestEveryFailedSync(t *testing.T)          { told().failSyncs(t, 1) }
func TestEveryFailedCall(t *testing.T)          { told().failCalls(t, 1) }

func TestShortcutsThroughManyCrashes(t *testing.T) { crashWithShortcuts(t, 3) }
