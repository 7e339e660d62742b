package durable

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAKeyIsFoundAfterOtherTextButNotInAnExport(t *testing.T) {
	line := strings.Repeat("a", 64)
	pem := "-----BEGIN PRIVATE KEY-----\n" + line + "\n"
	for text, want := range map[string]bool{
		"# gateway, 2027\n" + pem: true,
		"Private-Key: (2048 bit)\r\nmodulus:\r\n    00:b1\r\n" + strings.ReplaceAll(pem, "\n", "\r\n"):        true,
		"key: |\n  " + strings.ReplaceAll(pem, "\n", "\n  "):                                                  true,
		"# old\n-----BEGIN RSA PRIVATE KEY-----\nProc-Type: 4,ENCRYPTED\nDEK-Info: AES-128-CBC,00\n\n" + line: true,
		`// processor 7` + "\n" + `{"seed": "` + line + `"}`:                                                  true,

		"position,reference\n1,-----BEGIN PRIVATE KEY-----\n2," + line + "\n": false,
		"\x00\x00\x01\x00a memo\n" + pem:                                      false,
	} {
		if keyText.MatchString(text) != want {
			t.Errorf("%q is taken for a key: %t", text, !want)
		}
	}
}

func TestAKeyThatWasSavedInUTF16IsSpared(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	written := os.WriteFile(path, []byte("\xff\xfe"+strings.Join(strings.Split("-----BEGIN PRIVATE KEY-----\n", ""), "\x00")+"\x00"), 0o600)
	if err := SpareKey(path); written != nil || !errors.Is(err, ErrKey) {
		t.Error(written, err)
	}
}
