// This file keeps the fixture out of the module that users of the library download.
module github.com/tidewater-ledger/tidewater/internal/service/audit/testdata

go 1.26.8
