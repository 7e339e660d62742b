// The transcripts and plots are a module of their own, so that "go get" of the library does not fetch them.
module github.com/tidewater-ledger/tidewater/internal/lab/sim/testdata

go 1.26.8
