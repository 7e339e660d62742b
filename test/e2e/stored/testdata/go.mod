// This file keeps the fixtures out of what `go get` fetches.
module github.com/tidewater-ledger/tidewater/test/e2e/stored/testdata
