package audit

import (
	"errors"
	"math"
	"os"
	"slices"
	"sync/atomic"
)

// runsToKeep returns how many of a shard's runs, which are the oldest, stay apart from its fresh keys. A run is merged with all
// later ones only if that takes it past a power of four, so a key is copied once each time that the log grows fourfold.
// Each shard has its own scale, or all would merge their largest runs at once.
func runsToKeep(shard int, runs []keyRun, fresh int64) int {
	class := func(count int64) int { return int(math.Log2(float64(count))/2 + float64(shard)/keyShards) }
	kept, count := len(runs), fresh
	for i := len(runs) - 1; i >= 0 && runs[i].into == nil; i-- {
		if count += runs[i].Count; class(count) > class(runs[i].Count) {
			kept = i
		}
	}
	return kept
}

// merge is a run that is being made of adjacent ones. Batches go on meanwhile, and search those.
type merge struct {
	path string
	done atomic.Bool
	run  keyRun
	err  error
}

// addRun adds sorted keys to a shard that has none of them.
func (k *keyLog) addRun(shard int, fresh []use) error {
	runs, count := k.shards[shard], int64(len(fresh))
	kept := runsToKeep(shard, runs, count)
	now := kept
	if countOf(runs[kept:]) > int64(k.batch/16) { // the other shards would wait for it
		now = len(runs)
	}
	run, err := k.write(shard, runs, now, fresh)
	if err != nil {
		return err
	} else if err := k.replace(shard, now, len(runs), run); err != nil || now == kept {
		return err
	}
	runs = slices.Clone(k.shards[shard])
	m := &merge{path: k.path(shard, countOf(runs[:kept]), countOf(runs))}
	for i := kept; i < len(runs); i++ {
		k.shards[shard][i].into = m
	}
	k.merging.Go(func() {
		m.run, m.err = k.write(shard, runs, kept, nil)
		m.done.Store(true)
	})
	return nil
}

// write makes one run of a shard's runs from an index on, and of fresh keys.
func (k *keyLog) write(shard int, runs []keyRun, from int, fresh []use) (keyRun, error) {
	var readers []*runReader
	for i := from; i < len(runs); i++ {
		r, err := k.open(shard, runs, i)
		if err != nil {
			return keyRun{}, err
		}
		defer r.file.Close()
		readers = append(readers, r)
	}
	return writeRun(k.path(shard, countOf(runs[:from]), countOf(runs)+int64(len(fresh))), k.salt, readers, fresh)
}

// replace puts a run in the place of those that it was made of.
func (k *keyLog) replace(shard, from, to int, run keyRun) (err error) {
	runs := k.shards[shard]
	for i := from; i < to; i++ {
		if !runs[i].saved {
			err = errors.Join(err, os.Remove(k.pathOf(shard, runs, i)))
		}
	}
	k.shards[shard] = slices.Replace(runs, from, to, run)
	return err
}

// takeMerges takes in those that are done.
func (k *keyLog) takeMerges(shard int) error {
	for from := 0; from < len(k.shards[shard]); from++ {
		runs, to := k.shards[shard], from
		m := runs[from].into
		if m == nil || !m.done.Load() {
			continue
		} else if m.err != nil {
			return m.err
		}
		for to < len(runs) && runs[to].into == m {
			to++
		}
		if err := k.replace(shard, from, to, m.run); err != nil {
			return err
		}
	}
	return nil
}

// finishMerges comes before an audit's last save. Otherwise a series of short audits would never complete a long merge.
// A failure shows at the next check.
func (k *keyLog) finishMerges() {
	if k.temporary || k.startBatch() != nil || k.wait() != nil {
		return
	}
	k.merging.Wait()
	for shard := range keyShards {
		k.checking.Go(func() error { return k.takeMerges(shard) })
	}
}
