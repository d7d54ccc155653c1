package devcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/faults"
	"github.com/dosmark/tidemark/internal/dev/topology"
)

const (
	layoutFileName = "layout.json"
	planFileName   = "faults.json"
	// maxReplicaCount bounds the replicas that one request starts in a region.
	maxReplicaCount = 1000
)

// layout is the part of a cluster that outlives its processes.
type layout struct {
	// ClusterName is random, so that local clusters never accept each other's nodes.
	ClusterName string            `json:"cluster_name"`
	Topology    topology.Topology `json:"topology"`
	Nodes       []NodeSpec        `json:"nodes"`
	// LastNumbers holds the last number used with each name prefix; names are never reused.
	LastNumbers map[string]int `json:"last_numbers"`
}

// prepareLayout loads or creates the layout, and writes all files that the nodes need.
func (c *Cluster) prepareLayout(ctx context.Context) (err error) {
	if c.options.UsesTLS {
		if c.security, err = c.issueCertificates(); err != nil {
			return err
		}
	}
	err = readJSON(c.getPath(layoutFileName), &c.layout)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		err = c.createVoters()
	} else if err == nil {
		err = c.restoreMembers()
	}
	if err != nil {
		return err
	}
	for _, region := range c.layout.Topology.Regions {
		if err := c.addMembers(RoleReplica, region, c.options.ReplicasPerRegion-len(c.listReplicas(region))); err != nil {
			return err
		}
	}
	for _, name := range []string{"config", "data", "logs"} {
		if err := os.MkdirAll(c.getPath(name), 0o755); err != nil {
			return err
		}
	}
	for _, voter := range c.listVoters() {
		if err := c.configureVoter(ctx, voter, isNew); err != nil {
			return err
		}
	}
	return c.saveLayout()
}

func (c *Cluster) createVoters() error {
	c.layout = layout{ClusterName: "dev-" + strings.ToLower(rand.Text()[:10]), Topology: c.options.Topology, LastNumbers: map[string]int{}}
	if c.options.Topology.Regions == nil {
		c.layout.Topology = topology.GetDefault()
	}
	if err := c.layout.Topology.Validate(); err != nil {
		return err
	}
	for _, region := range c.layout.Topology.Voters {
		if err := c.addMembers(RoleVoter, region, 1); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) restoreMembers() error {
	if requested := c.options.Topology; requested.Regions != nil {
		saved := c.layout.Topology
		if !slices.Equal(requested.Regions, saved.Regions) || !slices.Equal(requested.Voters, saved.Voters) {
			return fmt.Errorf("directory %s holds a cluster with regions %v and voters in %v; use another directory for this topology",
				c.options.Directory, saved.Regions, saved.Voters)
		}
		c.layout.Topology = requested
	}
	for _, node := range c.layout.Nodes {
		if err := c.addMember(node); err != nil {
			return err
		}
	}
	return nil
}

// addMembers adds count members with new names and free ports, without starting them.
func (c *Cluster) addMembers(role, region string, count int) error {
	if err := c.ports.updateRegistry(c.options.Directory); err != nil {
		c.options.Logger.Warn("new nodes may take the ports of a stopped cluster", "error", err)
	}
	prefix := region + "-" + role
	for range count {
		c.layout.LastNumbers[prefix]++
		name := fmt.Sprintf("%s-%d", prefix, c.layout.LastNumbers[prefix])
		if err := c.addMember(NodeSpec{Name: name, Region: region, Role: role}); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) addMember(node NodeSpec) error {
	node.PID, node.TLS = 0, c.security.client
	node.DataDirectory = c.getPath("data", node.Name)
	node.LogFile = c.getPath("logs", node.Name+".log")
	member := &member{NodeSpec: node}
	if c.options.CreateHost != nil {
		host, err := c.options.CreateHost(node)
		if err != nil {
			return fmt.Errorf("node %s: %w", node.Name, err)
		}
		member.assignHost(host)
	} else if err := member.reservePorts(&c.ports); err != nil {
		return errors.Join(fmt.Errorf("node %s: %w", node.Name, err), member.releaseAddresses())
	}
	c.members = append(c.members, member)
	return nil
}

func (c *Cluster) listVoters() []*member {
	return c.members[:len(c.layout.Topology.Voters)]
}

func (c *Cluster) listReplicas(region string) []*member {
	var replicas []*member
	for _, member := range c.members {
		if member.Role == RoleReplica && member.Region == region {
			replicas = append(replicas, member)
		}
	}
	return replicas
}

// saveLayout records the current members in the layout and in the fault plan.
func (c *Cluster) saveLayout() error {
	c.layout.Nodes = c.listNodes()
	c.plan.Topology = c.layout.Topology
	c.plan.Peers = make(map[string]faults.Peer, len(c.members))
	for _, member := range c.members {
		if member.host == nil {
			c.plan.Peers[member.Address] = faults.Peer{Name: member.Name, Region: member.Region}
		}
	}
	return errors.Join(writeJSON(c.getPath(layoutFileName), c.layout), c.savePlan())
}

func (c *Cluster) savePlan() error {
	return writeJSON(c.getPath(planFileName), c.plan)
}

// GetConfigPath returns the path of a voter's configuration file.
func (c *Cluster) GetConfigPath(voterName string) string {
	return c.getPath("config", voterName+".toml")
}

// configureVoter writes the voter's configuration, and formats its disk if the cluster is new.
func (c *Cluster) configureVoter(ctx context.Context, voter *member, isNew bool) error {
	settings := config.Voter{
		Cluster:               c.layout.ClusterName,
		Common:                config.Common{Name: voter.Name, DataDirectory: voter.DataDirectory, Listen: voter.Address, HTTPListen: voter.HTTPAddress},
		PreferredWriterRegion: c.layout.Topology.PreferredWriterRegion,
	}
	settings.Retention, settings.History = c.options.VoterRetention, c.options.VoterHistory
	files, err := c.security.issueVoterCertificate(voter.Name)
	if err != nil {
		return err
	}
	settings.TLS, settings.PermissionsFile = files, c.security.permissionsFile
	for _, peer := range c.listVoters() {
		settings.Voters = append(settings.Voters, config.Slot{Name: peer.Name, Region: peer.Region, Address: peer.Address})
	}
	content, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	path := c.GetConfigPath(voter.Name)
	if err := os.WriteFile(path, content, 0o644); err != nil || !isNew {
		return err
	}
	command := exec.CommandContext(ctx, c.options.Executable, "init", "--config", path)
	command.Env = append(os.Environ(), "TIDEMARK_ROLLBACK_TOLERANCE=0") // The topology decides the number of voters.
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("format %s: %w: %s", voter.Name, err, output)
	}
	if c.options.PrepareVoter != nil {
		return c.options.PrepareVoter(voter.NodeSpec)
	}
	return nil
}
