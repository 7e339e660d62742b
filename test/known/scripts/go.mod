// The black-box check is a module of its own, so that "go get" of the library does not fetch it.
module github.com/tidewater-ledger/tidewater/test/known/scripts

go 1.26.8
