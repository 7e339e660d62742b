package sim

import (
	"runtime"
	"testing"
)

func TestMain(m *testing.M) {
	// A run's heap is small and short-lived, so the collector would never stop. This is never touched.
	defer runtime.KeepAlive(make([]byte, 256<<20))
	m.Run()
}
