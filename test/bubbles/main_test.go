package main

import (
	"slices"
	"testing"
	"testing/fstest"
)

func TestEveryWayIntoSimulatedTimeIsFound(t *testing.T) {
	got, err := find(fstest.MapFS{
		"rig/rig.go": {Data: []byte(`package rig
			import simulated "testing/synctest"
			func Play(t *T) { simulated.Test(t, nil) }
			func (r Rig) Go(t *T) { Play(t) }
			func Work() {}`)},
		"a/helpers_test.go": {Data: []byte(`package a
			import "testing/synctest"
			var table = []func(*T){outer}
			func outer(t *T) { inner(t) }
			func inner(t *T) { synctest.Test(t, outer) }
			func TestDirect(t *T) { t.Run("", func(t *T) { synctest.Test(t, nil) }) }`)},
		"a/a_test.go": {Data: []byte(`package a
			import "` + module + `/rig"
			func TestHelpers(t *T) { outer(t) }
			func TestTable(t *T) { table[0](t) }
			func TestPackage(t *T) { t.Run("", rig.Play) }
			func TestMethod(t *T) { newRig().Go(t) }
			func TestRealClock(t *T) { rig.Work() }`)},
		"b/b_test.go": {Data: []byte(`package b
			func TestAnotherOuter(t *T) { outer(t) }`)},
	})
	if want := []string{"TestDirect", "TestHelpers", "TestMethod", "TestPackage", "TestTable"}; err != nil || !slices.Equal(got, want) {
		t.Fatalf("it found %v, with error %v, and not %v", got, err, want)
	}
}
