// This file keeps the fixtures out of the module that users of the library download.
module github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022/testdata

go 1.26.8
