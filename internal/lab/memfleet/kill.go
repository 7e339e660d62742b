package memfleet

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing/synctest"
)

// Kill is Stop, but leaves the folder as SIGKILL would: what the program writes on its way out is undone.
func (p *Program) Kill() {
	synctest.Wait() // so that nothing is written while the folder is read
	killed := p.files()
	p.Stop()
	for path := range p.files() {
		if _, existed := killed[path]; !existed {
			p.fleet.must(os.Remove(path))
		}
	}
	for path, content := range killed {
		p.fleet.must(os.MkdirAll(filepath.Dir(path), 0o700))
		p.fleet.must(os.WriteFile(path, content, 0o600))
	}
}

// files returns the contents of the program's folder, by path.
func (p *Program) files() map[string][]byte {
	files := map[string][]byte{}
	p.fleet.must(filepath.WalkDir(p.DataDir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}
