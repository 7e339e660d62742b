module github.com/tidewater-ledger/tidewater

go 1.26.8

require (
	github.com/google/uuid v1.6.0
	github.com/oasisprotocol/curve25519-voi v0.0.0-20230904125328-1f23a7beb09a
	github.com/supranational/blst v0.3.17
)

require (
	github.com/alecthomas/kong v1.17.0 // indirect
	golang.org/x/crypto v0.0.0-20220321153916-2c7772ba3064 // indirect
	golang.org/x/sys v0.0.0-20220325203850-36772127a21f // indirect
)
