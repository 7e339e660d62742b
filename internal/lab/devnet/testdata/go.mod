// This file keeps this folder out of the module that users of the library download.
module github.com/tidewater-ledger/tidewater/internal/lab/devnet/testdata

go 1.26.8
