// The TypeScript package is a module of its own, so that "go get" of the library does not fetch it.
module github.com/tidewater-ledger/tidewater/sdk/typescript

go 1.26.8
