package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport"
)

const (
	pollInterval  = 25 * time.Millisecond
	statusTimeout = time.Second
	logTailLines  = 5
)

// GetStatus asks one node for its status.
func (n NodeSpec) GetStatus(ctx context.Context) (*api.NodeStatus, error) {
	connection, err := transport.Network{Dialer: new(net.Dialer), TLS: n.TLS}.Connect(n.Address)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return api.NewTidemarkClient(connection).GetStatus(ctx, &api.GetStatusRequest{})
}

// checkStatus returns an error that shows the status unless isReady accepts it.
func (n NodeSpec) checkStatus(ctx context.Context, isReady func(*api.NodeStatus) bool) (bool, error) {
	status, err := n.GetStatus(ctx)
	if err != nil || !isReady(status) {
		return false, errors.Join(fmt.Errorf("node %s is not ready: status {%v}", n.Name, status), err)
	}
	return true, nil
}

// GetNode returns the node with this name.
func (c *Cluster) GetNode(name string) (NodeSpec, error) {
	for _, node := range c.GetNodes() {
		if node.Name == name {
			return node, nil
		}
	}
	return NodeSpec{}, fmt.Errorf("unknown node %q", name)
}

// WaitUntilServing waits until the named nodes answer reads, are live and, if
// they are voters, count toward the quorum. It fails at once if one of them is down.
func (c *Cluster) WaitUntilServing(ctx context.Context, names ...string) error {
	return c.WaitForStatus(ctx, names, isServing)
}

func isServing(status *api.NodeStatus) bool {
	return status.Serving && status.State == "live" && (status.Admitted || status.Role != RoleVoter)
}

// WaitForStatus waits until each named node has reported a status that isReady
// accepts. It fails at once if one of them is down.
func (c *Cluster) WaitForStatus(ctx context.Context, names []string, isReady func(*api.NodeStatus) bool) error {
	for _, name := range names {
		err := pollUntilDone(ctx, func() (bool, error) {
			node, err := c.GetNode(name)
			if err != nil {
				return true, err
			}
			if node.PID == 0 {
				return true, fmt.Errorf("node %s is down; %s ends with:\n%s", name, node.LogFile, readLogTail(node.LogFile))
			}
			return node.checkStatus(ctx, isReady)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// FindWriter returns the writer of the newest epoch that a running voter
// reports. That writer may be down. It waits while no voter knows of an epoch.
func (c *Cluster) FindWriter(ctx context.Context) (NodeSpec, error) {
	var writerName string
	err := pollUntilDone(ctx, func() (bool, error) {
		var newestEpoch uint64
		for _, status := range c.collectVoterStatuses(ctx) {
			if status.GetEpoch() > newestEpoch {
				newestEpoch, writerName = status.Epoch, status.Writer
			}
		}
		if writerName == "" {
			return false, errors.New("no running voter knows a writer")
		}
		return true, nil
	})
	if err != nil {
		return NodeSpec{}, err
	}
	return c.GetNode(writerName)
}

// collectVoterStatuses has a nil element for each voter that did not answer.
func (c *Cluster) collectVoterStatuses(ctx context.Context) []*api.NodeStatus {
	var requests sync.WaitGroup
	c.mutex.Lock()
	statuses := make([]*api.NodeStatus, len(c.listVoters()))
	for index, voter := range c.listVoters() {
		if node := voter.NodeSpec; voter.isResponsive() {
			requests.Go(func() { statuses[index], _ = node.GetStatus(ctx) })
		}
	}
	c.mutex.Unlock()
	requests.Wait()
	return statuses
}

// pollUntilDone calls attempt until it is done, and returns its error. If ctx
// ends first, the result includes the last error from before that.
func pollUntilDone(ctx context.Context, attempt func() (done bool, err error)) error {
	var lastError error
	for {
		done, err := attempt()
		if done {
			return err
		}
		if ctx.Err() != nil {
			return errors.Join(ctx.Err(), lastError)
		}
		lastError = err
		clock.Sleep(ctx, pollInterval)
	}
}

func readLogTail(path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-logTailLines):], "\n")
}
