//go:build !purego

package canon

import "testing"

func init() {
	without := func(flags ...*bool) func(testing.TB) {
		return func(t testing.TB) {
			for _, flag := range flags {
				was := *flag
				t.Cleanup(func() { *flag = was })
				*flag = false
			}
		}
	}
	kernels["without-avx512"], kernels["without-sha"] = without(&hasSum16), without(&hasSum2)
	kernels["portable"] = without(&hasSum16, &hasSum2)
}
