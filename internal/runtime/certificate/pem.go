package certificate

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"regexp"
	"strings"
)

const byteOrderMark = "\ufeff"

var (
	endMark = regexp.MustCompile(`-----END [A-Z0-9 ]+-----`)
	// blockStart also matches a mark that is cut short, but not one that is commented out.
	blockStart = regexp.MustCompile(`(?m)^(-----B|-{1,5}\s*\z)`)
)

func readText(file string) (string, error) {
	text, err := os.ReadFile(file)
	return separate(string(text), err)
}

// separate undoes what joining files does: each may have had a byte-order mark, or no end to its last line.
func separate(text string, err error) (string, error) {
	if err != nil {
		return "", err
	}
	return endMark.ReplaceAllString(strings.ReplaceAll(text, byteOrderMark, ""), "$0\n"), nil
}

// parseCertificates returns all that can be read in a file's text, and an error if any other cannot, or if there is none.
func parseCertificates(file, text string) (found []*x509.Certificate, err error) {
	starts := append(blockStart.FindAllStringIndex(text, -1), []int{len(text)})
	for i, next := range starts[1:] {
		block, _ := pem.Decode([]byte(text[starts[i][0]:next[0]]))
		if block == nil {
			err = fmt.Errorf("%s: block %d is damaged, or ends in the middle of a certificate", file, i+1)
		} else if c, fault := x509.ParseCertificate(block.Bytes); block.Type == "CERTIFICATE" && fault != nil {
			err = fmt.Errorf("%s: block %d is damaged: %w", file, i+1, fault)
		} else if block.Type == "CERTIFICATE" {
			found = append(found, c)
		}
	}
	switch {
	case err != nil:
		return found, err
	case len(found) == 0:
		return nil, fmt.Errorf("%s holds no PEM certificate", file)
	case strings.Count(text, "\n-----END CERTIFICATE-----") > len(found):
		return found, fmt.Errorf("%s has a certificate that lacks its first line", file)
	}
	return found, nil
}

func poolOf(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, c := range certificates {
		pool.AddCert(c)
	}
	return pool
}
