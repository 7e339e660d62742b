// The ledgers that releases keep here are a module of their own, so that "go get" of the library does not fetch them.
module github.com/tidewater-ledger/tidewater/test/e2e/operators/testdata

go 1.26.8
