package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newCascadingCluster(t *testing.T) *testCluster {
	c := newQuietCluster(t, 5)
	c.getMachine("A").GetWriter().SetCascading(true)
	return c
}

// listAppendPaths returns the sender and the recipient of each copy of one batch.
func (c *testCluster) listAppendPaths() (paths []string) {
	c.route = func(p packet) routing {
		if p.isAppend() {
			paths = append(paths, p.from.Name+p.to.Name)
		}
		return deliver
	}
	c.waitForPublication("ABCDE", c.proposeBatch("A"))
	return paths
}

func TestCascadeHalvesTheCopiesThatTheWriterSends(t *testing.T) {
	c := newCascadingCluster(t)
	require.ElementsMatch(t, []string{"AB", "BE", "AC", "CD"}, c.listAppendPaths())
	c.getMachine("A").GetWriter().SetCascading(false)
	require.ElementsMatch(t, []string{"AB", "AC", "AD", "AE"}, c.listAppendPaths())
}

func TestWriterBypassesPausedSourcesOfCascades(t *testing.T) {
	c := newCascadingCluster(t)
	c.listAppendPaths()
	c.setPaused("BC", true)
	for _, expected := range []time.Duration{2 * cascadeStallTimeout, cascadeStallTimeout} {
		start := c.now
		c.waitForPublication("ADE", c.proposeBatch("A"))
		require.Less(t, c.now-start, expected)
	}
}

func TestWriterBypassesABrokenPathBetweenFollowers(t *testing.T) {
	c := newCascadingCluster(t)
	c.dropUnless(func(p packet) bool { return !p.isWithin("CD") })
	c.waitForPublication("D", c.proposeBatch("A"))
	start := c.now
	c.waitForPublication("D", c.proposeBatch("A"))
	require.Less(t, c.now-start, cascadeStallTimeout)
}
