//go:build !linux

package node

func measureBusy() func() float64 { return nil }
