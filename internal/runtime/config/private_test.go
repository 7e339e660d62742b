package config

import (
	"io/fs"
	"testing"
)

func TestAKeyIsItsOwnersAloneOrIsHandedOutByRoot(t *testing.T) {
	const root, service = 0, 65532
	for _, c := range []struct {
		mode          fs.FileMode
		owner, reader int
		want          bool
	}{
		{0o600, service, service, true},
		{0o400, root, root, true},
		{0o440, root, service, true},
		{0o640, root, service, true},
		{0o440, root, root, true},
		{0o640, root, root, false},
		{0o440, service, service, false},
		{0o660, root, service, false},
		{0o444, root, service, false},
		{0o644, root, service, false},
	} {
		if isPrivate(c.mode, c.owner, c.reader) != c.want {
			t.Errorf("%+v does not hold", c)
		}
	}
}
