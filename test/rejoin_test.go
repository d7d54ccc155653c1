package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/embed"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// restoreVoters stops the voters, and replaces their data with the file "backup".
func (c *securedCluster) restoreVoters() {
	var stops sync.WaitGroup
	for _, voter := range c.voters {
		stops.Go(voter.stopNode)
	}
	stops.Wait()
	var starts, waits strings.Builder
	for index, voter := range c.voters {
		require.NoError(c.t, os.RemoveAll(voter.settings.DataDirectory))
		settings, err := toml.Marshal(c.getVoterSettings(voter))
		require.NoError(c.t, err)
		fmt.Fprintf(&starts, "tidemark restore backup --reviewer tls/administrator-ops.pem --config %s & pid%d=$!\n", writeFile(c.t, string(settings)), index)
		fmt.Fprintf(&waits, "wait $pid%d\n", index)
	}
	startTime := time.Now()
	c.runScript(exitSuccess, starts.String()+waits.String())
	require.GreaterOrEqual(c.t, time.Since(startTime), 10*time.Second, "restore waits out the permitted errors of two clocks")
}

// startReplicaProcess returns the address of a new replica process, and the options of an embedded replica with the same seeds.
func (c *securedCluster) startReplicaProcess(seeds []string) (string, embed.Options) {
	t := c.t
	files, address := c.authority.GetFiles(auth.RoleReplica, "fleet"), testnode.ReserveAddress(t)
	process := newCommand(t.Context(), t, slices.Concat(listTLSFlags(files), []string{
		"replica", "--region", "sa-east", "--data-dir", t.TempDir(), "--join", strings.Join(seeds, ","), "--listen", address,
	})...)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test's context kills it.
	return address, embed.Options{
		DataDirectory: t.TempDir(), Region: "sa-east", Join: seeds,
		TLSCAFile: files.CAFile, TLSCertificateFile: files.CertificateFile, TLSKeyFile: files.KeyFile,
	}
}

func TestOldReplicasRejoinARestoredClusterOnOneCommand(t *testing.T) {
	c := startSecuredCluster(t)
	c.replica.stopNode()
	address, options := c.startReplicaProcess([]string{c.slots[0].Address})
	embedded, err := embed.Start(testnode.NewContext(t), options)
	require.NoError(t, err)
	c.runScript(exitSuccess, "tidemark put a restored; tidemark backup backup; tidemark put a lost --wait-fleet; tidemark get a --endpoint "+address)
	oldID := c.voters[0].node.GetService().GetHeader().ClusterID

	c.restoreVoters()
	c.startHosts(c.voters...)
	c.runScript(exitSuccess, "tidemark admin permissions approve; tidemark fleet remove replicas-before-restore")
	command := "tidemark fleet rejoin " + oldID
	testnode.WaitUntil(t, "the old replica names the command", func() bool {
		return strings.Contains(c.runScript(exitSuccess, "tidemark status --endpoint "+address+" || true"), command)
	})
	testnode.WaitUntil(t, "the embedded replica refuses reads", func() bool {
		_, err := embedded.Get(t.Context(), "a", nil)
		return err != nil && strings.Contains(err.Error(), command)
	})

	c.runScript(exitFailure, "tidemark fleet rejoin "+c.voters[0].node.GetService().GetHeader().ClusterID)
	c.runScript(exitSuccess, "tidemark fleet rejoin "+strings.Repeat("ab", len(oldID)/2))
	c.runScript(exitFailure, "tidemark get a --timeout 2s --endpoint "+address)
	c.runScript(exitSuccess, command)
	select {
	case <-embedded.GetStopChannel():
	case <-testnode.NewContext(t).Done():
		t.Fatal("the embedded replica has not stopped after fleet rejoin")
	}
	require.ErrorContains(t, embedded.Close(), "has run tidemark fleet rejoin")
	require.Contains(t, c.runScript(exitSuccess, "tidemark get a --timeout 1m --endpoint "+address), "restored")
	embedded, err = embed.Start(testnode.NewContext(t), options)
	require.NoError(t, err)
	defer embedded.Close()
	result, err := embedded.Get(t.Context(), "a", nil)
	require.NoError(t, err)
	require.Equal(t, "restored", string(result.Value))
	require.Contains(t, c.runScript(exitSuccess, "tidemark fleet wait"), "5 of 5 nodes")
}

func TestOldReplicasRejoinThroughAMinorityOfTheirVoterAddresses(t *testing.T) {
	c := startSecuredCluster(t)
	c.replica.stopNode()
	seeds := []string{c.slots[0].Address, c.slots[1].Address, c.slots[2].Address}
	address, options := c.startReplicaProcess(seeds)
	embedded, err := embed.Start(testnode.NewContext(t), options)
	require.NoError(t, err)
	c.runScript(exitSuccess, "tidemark put a restored; tidemark backup backup; tidemark put a lost --wait-fleet; tidemark get a --endpoint "+address)
	require.NoError(t, embedded.Close())
	oldID := c.voters[0].node.GetService().GetHeader().ClusterID

	for index := 1; index < len(c.voters); index++ {
		c.slots[index].Address = testnode.ReserveAddress(t)
		c.voters[index].settings.Listen = c.slots[index].Address
	}
	c.restoreVoters()
	c.startHosts(c.voters...)
	testnode.WaitUntil(t, "the old replica refuses reads before fleet rejoin and the approval", func() bool {
		return !strings.Contains(c.runScript(exitSuccess, "tidemark get a -o json --timeout 1s --endpoint "+address+" || true"), `"lost"`)
	})
	c.runScript(exitSuccess, "tidemark fleet rejoin "+oldID)
	c.runScript(exitSuccess, "tidemark admin permissions approve; tidemark fleet remove replicas-before-restore")
	require.Contains(t, c.runScript(exitSuccess, "tidemark get a --linearizable --timeout 1m --endpoint "+address), "restored")
	embedded, err = embed.Start(testnode.NewContext(t), options)
	require.NoError(t, err)
	defer embedded.Close()
	result, err := embedded.Get(t.Context(), "a", nil)
	require.NoError(t, err)
	require.Equal(t, "restored", string(result.Value))
}
