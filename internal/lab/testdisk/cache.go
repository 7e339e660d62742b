package testdisk

import (
	"errors"
	"io"
	"sync"
	"syscall"

	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
)

const pageBytes = 4096

// Cache is a file system with a page cache like Linux's. When a sync fails, its pages stay readable and count as clean, so
// the next sync succeeds without writing them. They are lost once they leave the cache.
type Cache struct {
	disk.FS // holds what a reader sees
	// Fails says whether a sync that has pages to write fails.
	Fails func(path string) bool
	// Pinned makes Uncache do nothing, as when another process has mapped the file.
	Pinned bool

	mu    sync.Mutex
	files map[string]*pages
}

// pages are those in which a file differs from what the device holds.
type pages struct {
	path   string
	device map[int64][]byte // by offset
	dirty  map[int64]bool
}

type cachedFile struct {
	disk.File
	*pages
	cache  *Cache
	offset int64 // of the next Write
}

func (c *Cache) open(path string, open func(string) (disk.File, error)) (disk.File, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f, err := open(path)
	if err != nil {
		return nil, err
	}
	if c.files == nil {
		c.files = map[string]*pages{}
	}
	if c.files[path] == nil {
		c.files[path] = &pages{path, map[int64][]byte{}, map[int64]bool{}}
	}
	return &cachedFile{File: f, pages: c.files[path], cache: c}, nil
}

// Open implements disk.FS.
func (c *Cache) Open(path string) (disk.File, error) { return c.open(path, c.FS.Open) }

// Edit implements disk.FS.
func (c *Cache) Edit(path string) (disk.File, error) { return c.open(path, c.FS.Edit) }

// Create implements disk.FS.
func (c *Cache) Create(path string) (disk.File, error) {
	return c.open(path, func(path string) (disk.File, error) {
		delete(c.files, path)
		return c.FS.Create(path)
	})
}

// Remove implements disk.FS.
func (c *Cache) Remove(path string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.files, path)
	return c.FS.Remove(path)
}

// Rename implements disk.FS.
func (c *Cache) Rename(from, to string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.files, to)
	if p := c.files[from]; p != nil {
		p.path, c.files[to] = to, p
		delete(c.files, from)
	}
	return c.FS.Rename(from, to)
}

// Reboot leaves the files as a clean restart of the machine does.
func (c *Cache) Reboot() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.files {
		err = errors.Join(err, c.evict(p, 0))
	}
	clear(c.files)
	return err
}

// evict drops the clean pages within a length, or all if that is zero.
func (c *Cache) evict(p *pages, length int64) error {
	if c.files[p.path] != p || len(p.device) == len(p.dirty) {
		return nil
	}
	f, err := c.FS.Edit(p.path)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	for at, data := range p.device {
		if err == nil && !p.dirty[at] && (length == 0 || at+pageBytes <= length) {
			_, err = f.WriteAt(data[:min(pageBytes, info.Size()-at)], at)
			delete(p.device, at)
		}
	}
	return errors.Join(err, f.Close())
}

func (f *cachedFile) Write(data []byte) (int, error) {
	n, err := f.WriteAt(data, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	for at := offset - offset%pageBytes; at < offset+int64(len(data)); at += pageBytes {
		if f.dirty[at] = true; f.device[at] != nil {
			continue
		}
		f.device[at] = make([]byte, pageBytes)
		if _, err := f.ReadAt(f.device[at], at); err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
	}
	return f.File.WriteAt(data, offset)
}

func (f *cachedFile) SyncData() error {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	defer clear(f.dirty)
	if len(f.dirty) > 0 && f.cache.Fails(f.path) {
		return syscall.EIO
	}
	for at := range f.dirty {
		delete(f.device, at)
	}
	return f.File.SyncData()
}

func (f *cachedFile) Uncache(length int64) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	if f.cache.Pinned {
		return
	}
	if err := f.cache.evict(f.pages, length); err != nil {
		panic(err)
	}
}
