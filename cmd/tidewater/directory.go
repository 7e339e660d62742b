package main

import (
	"os"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
)

// directoryFlag has no default, since no bank's account can be guessed. See journal/recalls-and-routing.md.
type directoryFlag struct {
	Directory string `type:"path" placeholder:"FILE" help:"A CSV with the columns bic and account, by which ISO 20022 payments with banks' own IBANs are routed."`
}

func (f directoryFlag) directory() (d iso20022.Directory, err error) {
	if f.Directory == "" {
		return nil, nil
	}
	text, err := os.ReadFile(f.Directory)
	if err == nil {
		d, err = iso20022.ParseDirectory(text)
	}
	if err != nil {
		return nil, usagef("--directory %s: %w", f.Directory, err)
	}
	return d, nil
}
