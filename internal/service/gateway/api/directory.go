package api

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Directory is what a gateway reads messages of ISO 20022 by.
type Directory struct {
	Currency  string    `json:"currency" doc:"The network's, by ISO 4217."`
	Digits    int       `json:"digits" doc:"How many an amount has after the decimal point."`
	TimeLimit int64     `json:"time_limit_ms" doc:"How long a payee has to answer a payment, in milliseconds."`
	Time      time.Time `json:"time,omitzero" doc:"The earliest that the log's clock can be showing now, once the gateway knows that."`
	Banks     []Bank    `json:"banks" doc:"By BIC."`
	SHA256    string    `json:"sha256,omitzero" doc:"The hash of the file that they were read from, as sha256sum prints it."`
}

// Bank is a row of the directory.
type Bank struct {
	BIC       string         `json:"bic" doc:"One of eight characters stands for every branch that is not listed itself."`
	Account   ledger.Account `json:"account" doc:"Where its customers' payments are settled."`
	Suspended bool           `json:"suspended,omitzero" doc:"True if that account's processor is suspended, as far as the gateway has read the log."`
}
