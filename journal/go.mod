// The journal is a module of its own, so that "go get" of the library does not fetch it.
module github.com/tidewater-ledger/tidewater/journal

go 1.26.8
