package hsm

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const scheme = "pkcs11:"

// The attributes of RFC 7512 that are understood. Any other is refused, since to ignore it could choose another key.
// A pin-value is left out on purpose: URIs appear in lists of processes, in logs and in backups.
var (
	pathAttributes  = []string{"model", "manufacturer", "serial", "token", "id", "object", "type"}
	queryAttributes = []string{"module-path", "pin-source"}
)

// IsURI reports whether a name is meant as a PKCS#11 URI, and not as a file's.
func IsURI(name string) bool { return strings.HasPrefix(name, scheme) }

// uri has the decoded attributes of a PKCS#11 URI. It holds no secret.
type uri map[string]string

// parseURI quotes no value in its errors, in case one is a PIN.
func parseURI(text string) (uri, error) {
	rest, ok := strings.CutPrefix(text, scheme)
	if !ok {
		return nil, settingf("a PKCS#11 URI begins with %q", scheme)
	}
	path, query, _ := strings.Cut(rest, "?")
	u := uri{}
	if err := errors.Join(u.add(path, ";", pathAttributes), u.add(query, "&", queryAttributes)); err != nil {
		return nil, err
	}
	switch {
	case !filepath.IsAbs(u["module-path"]):
		return nil, settingf("the PKCS#11 URI needs module-path, the absolute path of the HSM's library")
	case !filepath.IsAbs(u.pinFile()):
		return nil, settingf("the PKCS#11 URI needs pin-source, the absolute path of a file with the PIN")
	case u["token"] == "" && u["serial"] == "":
		return nil, settingf("the PKCS#11 URI needs token or serial, so that the PIN goes to no other token")
	}
	return u, nil
}

func (u uri) add(part, separator string, known []string) error {
	for attribute := range strings.SplitSeq(part, separator) {
		if attribute == "" {
			continue
		}
		name, escaped, _ := strings.Cut(attribute, "=")
		if !slices.Contains(known, name) {
			return settingf("the PKCS#11 URI has %.16q where it may have only %s", name, strings.Join(known, ", "))
		}
		value, err := url.PathUnescape(escaped)
		if err != nil || value == "" || u[name] != "" {
			return settingf("%s in the PKCS#11 URI is empty, repeated or badly escaped", name)
		}
		u[name] = value
	}
	return nil
}

func (u uri) String() string {
	join := func(names []string, separator string) string {
		var attributes []string
		for _, name := range names {
			if value, ok := u[name]; ok {
				attributes = append(attributes, name+"="+escape(name, value))
			}
		}
		return strings.Join(attributes, separator)
	}
	return scheme + join(pathAttributes, ";") + "?" + join(queryAttributes, "&")
}

// escape leaves paths and labels legible. An id is bytes, so all of it is escaped.
func escape(name, value string) string {
	var text strings.Builder
	for _, c := range []byte(value) {
		plain := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || strings.IndexByte("-._~:", c) >= 0
		if name != "id" && (plain || c == '/' && slices.Contains(queryAttributes, name)) {
			text.WriteByte(c)
		} else {
			fmt.Fprintf(&text, "%%%02X", c)
		}
	}
	return text.String()
}

func (u uri) namesKey() bool { return u["id"] != "" || u["object"] != "" }

// token returns the URI of the token alone.
func (u uri) token() uri {
	token := maps.Clone(u)
	maps.DeleteFunc(token, func(name, _ string) bool { return name == "id" || name == "object" || name == "type" })
	return token
}

func (u uri) pinFile() string { return strings.TrimPrefix(u["pin-source"], "file:") }

// pin reads the PIN afresh, so that a changed one needs no restart.
func (u uri) pin() (string, error) {
	data, err := os.ReadFile(u.pinFile())
	if err != nil {
		return "", settingf("reading the PIN: %w", err)
	}
	pin := bytes.TrimRight(data, "\r\n")
	if len(pin) == 0 {
		return "", settingf("%s has no PIN", u.pinFile())
	}
	return string(pin), nil
}
