//go:build long

package audit

import "testing"

func TestAnyDamageToAnyByteIsLocated(t *testing.T) { locateDamage(t, 1) }
