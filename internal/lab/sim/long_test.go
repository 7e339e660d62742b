//go:build long

package sim

import (
	"runtime"
	"testing"
)

func TestFullSize(t *testing.T) {
	for _, name := range []string{"full-healthy", "full-dead", "full"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requirePassed(t, Run(1, named(t, name), Options{}))
		})
	}
}

func TestManySeeds(t *testing.T) {
	Sweep(1001, 3000, runtime.GOMAXPROCS(0), Mixed, func(r Result) bool {
		requirePassed(t, r)
		return !t.Failed()
	})
}
