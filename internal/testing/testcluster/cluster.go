// Package testcluster runs real nodes inside a test's process, on loopback and without delay.
package testcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/loopback"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

// History lets the voters of a test archive on a disk that is nearly full.
var History = config.History{MinFreeBytes: 128 << 20}

// Cluster is a set of three voters.
type Cluster struct {
	Voters    []*config.Voter
	Endpoints []string
	// Logger may be replaced before Start. By default it discards everything.
	Logger *slog.Logger
	// Nodes is set by Start.
	Nodes []*node.Node

	ports  []*loopback.Reservation
	ctx    context.Context
	cancel context.CancelFunc
	runs   errgroup.Group
}

// NewCluster returns voters with reserved ports and data under directory. They are neither formatted nor started.
func NewCluster(directory string) (*Cluster, error) {
	c := &Cluster{Logger: slog.New(slog.DiscardHandler)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	slots := make([]config.Slot, 3)
	for i := range slots {
		port, err := loopback.ReserveAnyPort()
		if err != nil {
			return nil, errors.Join(err, c.Stop())
		}
		name := fmt.Sprint("voter-", i+1)
		slots[i] = config.Slot{Name: name, Region: fmt.Sprint("region-", i+1), Address: port.Address}
		settings := config.Common{Name: name, DataDirectory: filepath.Join(directory, name), Listen: port.Address}
		settings.TLS, settings.PermissionsFile = testtls.Current.GetFiles(auth.RoleVoter, name), testtls.Current.GetPermissionsFile()
		c.Voters = append(c.Voters, &config.Voter{Cluster: "test", Common: settings, Voters: slots, History: History})
		c.Endpoints, c.ports = append(c.Endpoints, port.Address), append(c.ports, port)
	}
	return c, nil
}

// StartCluster formats and starts three voters, with data under directory.
func StartCluster(directory string) (*Cluster, error) {
	c, err := NewCluster(directory)
	if err != nil {
		return nil, err
	}
	for _, settings := range c.Voters {
		if err := voternode.FormatVoter(settings); err != nil {
			return nil, errors.Join(err, c.Stop())
		}
	}
	return c, c.Start()
}

// Start starts voters that are already formatted. It does not wait for an election.
func (c *Cluster) Start() error {
	for _, settings := range c.Voters {
		voter, err := voternode.OpenVoter(settings, node.Environment{Logger: c.Logger})
		if err != nil {
			return errors.Join(err, c.Stop())
		}
		c.Nodes = append(c.Nodes, voter)
		c.runs.Go(func() error { return voter.Run(c.ctx) })
	}
	return nil
}

// Stop shuts the voters down, releases their ports, and returns the first error of a voter.
func (c *Cluster) Stop() error {
	c.cancel()
	err := c.runs.Wait()
	for _, port := range c.ports {
		port.Release()
	}
	return err
}
