//go:build nopkcs11

package hsm

import (
	"github.com/tidewater-ledger/tidewater/keys"
)

// The tag nopkcs11 allows a static program, which needs no C library and so no base for its image; that gain was not measured.
// It is off since such a program cannot use an HSM. Turn it on only for a static build, as scripts/release does. See
// journal/releases.md and journal/hsm.md.

// libraries refuses everything: a statically linked program cannot load a library.
type libraries struct{}

var errStatic = settingf("this program is statically linked, and cannot load an HSM's library: " +
	"use the one in the Debian package, or build it from source")

func newLibraries() device                         { return libraries{} }
func (libraries) generate(uri) error               { return errStatic }
func (libraries) public(uri) (keys.Public, error)  { return keys.Public{}, errStatic }
func (libraries) sign(uri, []byte) ([]byte, error) { return nil, errStatic }
