package testnet

import (
	"fmt"
	"math/rand/v2"
	"runtime"
)

// Loopback returns an address that nothing else is likely to use, so that a port stays free while nothing listens on it.
// Only Linux answers on all of 127/8.
func Loopback() string {
	if runtime.GOOS != "linux" {
		return "127.0.0.1"
	}
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250))
}
