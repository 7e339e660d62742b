//go:build !linux

package mesh

import "time"

func tune(int, time.Duration) {}

func openWindow(int) {}

func silenceOf(int) time.Duration { return 0 }
