package main

import (
	"context"
	"crypto/sha256"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"
)

// oldFolder was written by a validator of a small network whose headers were of version 1.
//
//go:embed testdata/version-1
var oldFolder embed.FS

// watchRejoin records where each of the validators, which are down, stands when it first says that it votes.
// The rest of the fleet must be able to seal without them, or they may resume from their journals.
func (f *fleet) watchRejoin(ctx context.Context, ids []int) {
	seen := f.rec.position()
	for _, id := range ids {
		f.watchers.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, f.patience)
			defer cancel()
			for start := f.rec.now(); sleep(ctx, 20*time.Millisecond); {
				if s, _ := ask[status](ctx, f.net, id, "/status"); s.Voting {
					f.rec.add(&op{Kind: opRejoined, Start: start, Note: f.validators[id].name, MinPosition: seen, Held: s.Position})
					return
				}
			}
		})
	}
}

// strand brings the fleet back from a blackout with one journal too few for a quorum. Those without one must wait
// for an operator, who in the end finds their disks.
func (f *fleet) strand(ctx context.Context) error {
	const watched = 8 * time.Second // four times what a validator with a journal waits
	n := len(f.validators)
	ids := f.draw(n - (n+f.tolerated())/2)
	err := f.outage(func() error {
		f.rec.fault("take away the disks of %v", ids)
		return each(f.processes(ids), (*process).takeDisk)
	})
	o := &op{Kind: opStranded, Start: f.rec.now()}
	for f.rec.now() < o.Start+watched && sleep(ctx, 100*time.Millisecond) {
		for id, s := range f.net.statuses(ctx) {
			if s.Voting && slices.Contains(ids, id) && !slices.Contains(o.Voters, id) {
				o.Voters = append(o.Voters, id)
			}
		}
	}
	f.rec.add(o)
	return errors.Join(err, f.restart("give their disks back to", ids, (*process).returnDisk))
}

// takeDisk leaves an empty folder, and keeps the very files. A validator would doubt a copy of them.
func (p *process) takeDisk() error {
	return errors.Join(os.Rename(p.dataDir, p.dataDir+".away"), os.Mkdir(p.dataDir, 0o700))
}

func (p *process) returnDisk() error {
	return errors.Join(os.RemoveAll(p.dataDir), os.Rename(p.dataDir+".away", p.dataDir))
}

// offerOldFolder starts a validator on a folder of the older format, also with --trust-journal, and then on its own.
func (f *fleet) offerOldFolder(ctx context.Context) error {
	ids := f.draw(1)
	v := f.validators[ids[0]]
	f.rec.fault("a folder of version 1 for %v", ids)
	kill(v)
	if err := v.backUp(); err != nil {
		return err
	}
	for _, flags := range [][]string{nil, {"--trust-journal"}} {
		if err := errors.Join(v.wipe(), layOldFolder(v.dataDir)); err != nil {
			return err
		}
		o := &op{Kind: opOldFolder, Start: f.rec.now(), Before: fingerprint(v.dataDir)}
		o.Exit, o.Note = runBriefly(ctx, slices.Concat(v.command, flags))
		o.Afterwards = fingerprint(v.dataDir)
		f.rec.add(o)
	}
	return errors.Join(v.rollBack(), v.start())
}

// layOldFolder adds what the real folder also had, all of it empty.
func layOldFolder(dir string) error {
	old, _ := fs.Sub(oldFolder, "testdata/version-1") // the path is valid
	return errors.Join(os.CopyFS(dir, old), os.WriteFile(dir+"/lock", nil, 0o600),
		os.Mkdir(dir+"/checkpoints", 0o700), os.Mkdir(dir+"/profiles", 0o700))
}

// fingerprint covers the names and contents of all that is in a folder.
func fingerprint(dir string) string {
	hash, folder := sha256.New(), os.DirFS(dir)
	_ = fs.WalkDir(folder, ".", func(path string, _ fs.DirEntry, err error) error {
		data, _ := fs.ReadFile(folder, path) // a folder has none
		fmt.Fprintf(hash, "%q %x %v\n", path, sha256.Sum256(data), err)
		return nil
	})
	return fmt.Sprintf("%x", hash.Sum(nil)[:16])
}
