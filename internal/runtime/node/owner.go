package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// keepOwner gives root's files in a data_dir to that folder's owner, after a command that root has typed. The validator could
// not read them otherwise. The owner may have planted links, so none is followed, and no file with a second name is given.
func keepOwner(dataDir string) error {
	info, err := os.Stat(dataDir)
	if os.Geteuid() != 0 || err != nil || statOf(info).Uid == 0 { // the command has reported a folder that is missing
		return nil
	}
	folder, err := os.OpenRoot(dataDir)
	if err != nil {
		return err
	}
	defer folder.Close()
	owner := statOf(info)
	err = fs.WalkDir(folder.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case path == "lost+found" && entry.IsDir():
			return fs.SkipDir
		case err != nil || !entry.IsDir() && !entry.Type().IsRegular():
			return err
		}
		file, err := folder.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil || statOf(info).Uid != 0 || !info.IsDir() && statOf(info).Nlink > 1 {
			return err
		}
		return errors.Join(file.Chown(int(owner.Uid), int(owner.Gid)), file.Sync())
	})
	if err != nil {
		return fmt.Errorf("some files in %s may still be root's, so give them to its owner: %w", dataDir, err)
	}
	return nil
}

func statOf(info fs.FileInfo) *syscall.Stat_t { return info.Sys().(*syscall.Stat_t) }
