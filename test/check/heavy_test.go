package main

import (
	"path/filepath"
	"testing"
	"time"
)

func TestRecoveryNeedsTheOpeningsThatMetABlackout(t *testing.T) {
	rec, err := newRecorder(filepath.Join(t.TempDir(), "record.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	defer rec.close()
	f := &fleet{load: &load{options: &options{heavy: true, patience: 50 * time.Millisecond}, rec: rec, opener: new(client)}}
	f.opener.underWay.Store("before", true)
	f.noteInterrupted()
	if f.awaitInterrupted(t.Context()) {
		t.Error("it recovered with an opening unanswered")
	}
	f.patience = time.Minute
	f.opener.underWay.Delete("before")
	f.opener.underWay.Store("after", true)
	if !f.awaitInterrupted(t.Context()) {
		t.Error("it waited for an opening that did not meet the blackout")
	}
}
