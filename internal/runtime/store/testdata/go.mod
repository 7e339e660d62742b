// This file keeps the fixtures out of the module that users of the library download.
module github.com/tidewater-ledger/tidewater/internal/runtime/store/testdata

go 1.26.8
