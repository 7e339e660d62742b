package e2e

import (
	"strings"
	"testing"
)

func TestHelpIsACommandToo(t *testing.T) {
	for words, text := range map[string]string{"help": "participants", "help token add": "--max-amount", "help send": "camt.029"} {
		if r := Run(t, strings.Fields(words)...); r.Code != 0 || !strings.Contains(r.Stdout, text) {
			t.Errorf("%s gives %+v", words, r)
		}
	}
}
