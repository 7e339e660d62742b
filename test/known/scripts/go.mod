// The scripts are a module of their own, so that "go get" of the library does not fetch them.
module github.com/tidewater-ledger/tidewater/test/known/scripts

go 1.26.8
