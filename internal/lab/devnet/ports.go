package devnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/gofrs/flock"
)

// Ports are handed out in blocks, from below the range that systems use for outgoing connections.
const (
	firstPort = 10240
	lastPort  = 32767
	blockSize = 32
)

// ClaimPorts finds n loopback addresses for the network in d.
//
// Validators' addresses are part of genesis, so a port must stay free while its process is down, or the
// whole network is. Each block in use therefore has a link, in a folder that all of this user's networks
// share, to the network that claimed it. The claim lapses when that network's folder is deleted.
func ClaimPorts(d Dir, n int) ([]string, error) {
	claims := filepath.Join(os.TempDir(), fmt.Sprint("tidewater-ports-", os.Getuid()))
	if err := os.MkdirAll(claims, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(claims, "lock"))
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	defer lock.Close()

	var addresses []string
	for _, block := range rand.Perm((lastPort + 1 - firstPort) / blockSize) {
		first := firstPort + block*blockSize
		claim := filepath.Join(claims, strconv.Itoa(first))
		if exists(claim) {
			continue
		}
		free := freeAddresses(first)
		if len(free) == 0 {
			continue
		}
		if err := errors.Join(os.RemoveAll(claim), os.Symlink(string(d), claim)); err != nil {
			return nil, err
		}
		if addresses = append(addresses, free...); len(addresses) >= n {
			return addresses[:n], nil
		}
	}
	return nil, fmt.Errorf("only %d of %d ports are free: delete the folders of old networks, to which %s has links", len(addresses), n, claims)
}

// freeAddresses returns the addresses of a block, or none if any is in use.
func freeAddresses(first int) (addresses []string) {
	for port := first; port < first+blockSize; port++ {
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return nil
		}
		listener.Close()
		addresses = append(addresses, address)
	}
	return addresses
}
