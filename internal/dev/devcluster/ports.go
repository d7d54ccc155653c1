package devcluster

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"

	"github.com/dosmark/tidemark/internal/dev/loopback"
)

// A node keeps its ports while its cluster is stopped, when no socket holds them.
// The kernel does not assign them, because they are below its ephemeral range.
// Other clusters do not select them, because they find them through the registry.
const (
	firstPort = 12_000
	portCount = 20_000
)

// portAllocator selects the ports of new nodes.
type portAllocator struct {
	// registryDirectory has a symbolic link to the directory of each of this user's clusters.
	registryDirectory string
	nextOffset        int
	// isSaved holds the addresses of the registered clusters, as of the last updateRegistry.
	isSaved map[string]bool
}

func newPortAllocator() portAllocator {
	// The path depends on no environment variable, and outlasts a reboot.
	return portAllocator{registryDirectory: fmt.Sprint("/var/tmp/tidemark-dev-", os.Getuid()), nextOffset: rand.IntN(portCount)}
}

// updateRegistry registers clusterDirectory, forgets deleted clusters, and loads the addresses of all others.
func (a *portAllocator) updateRegistry(clusterDirectory string) error {
	if err := os.MkdirAll(a.registryDirectory, 0o700); err != nil {
		return err
	}
	ownLink := filepath.Join(a.registryDirectory, fmt.Sprintf("%x", sha256.Sum256([]byte(clusterDirectory))))
	if err := os.Symlink(clusterDirectory, ownLink); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	entries, err := os.ReadDir(a.registryDirectory)
	a.isSaved = map[string]bool{}
	for _, entry := range entries {
		link := filepath.Join(a.registryDirectory, entry.Name())
		if _, err := os.Stat(link); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(link) // Another process may remove it first.
		}
		var saved layout
		_ = readJSON(filepath.Join(link, layoutFileName), &saved) // A cluster without a layout has no ports to keep.
		for _, node := range saved.Nodes {
			a.isSaved[node.Address], a.isSaved[node.HTTPAddress] = true, true
		}
	}
	return err
}

// reserveAddress reserves address or, if that is empty, a port that no socket and no registered cluster has.
func (a *portAllocator) reserveAddress(address string) (*loopback.Reservation, error) {
	if address != "" {
		return loopback.ReserveSavedAddress(address)
	}
	for range portCount {
		port := uint16(firstPort + a.nextOffset%portCount)
		a.nextOffset++
		if a.isSaved[loopback.GetAddress(port).String()] {
			continue
		}
		if reservation, err := loopback.ReserveUnusedPort(port); !errors.Is(err, syscall.EADDRINUSE) {
			return reservation, err
		}
	}
	return nil, fmt.Errorf("no free port from %d to %d", firstPort, firstPort+portCount-1)
}
