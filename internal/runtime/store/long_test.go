//go:build long

package store

import "testing"

func TestPowerLossAtEveryWrite(t *testing.T)    { losePowerAtWrites(t, 1) }
func TestFailedWriteStopsTheStore(t *testing.T) { failWrites(t, 1) }
func TestPowerLossAfterARestart(t *testing.T)   { losePowerAfterRestarts(t, 1) }
func TestFlippedBits(t *testing.T)              { flipBits(t, 1) }
