package agenthost

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
)

func TestOneOwnerLeavesRoomForAnothersAgent(t *testing.T) {
	c := newTestCluster(t)
	host := c.addHost()
	for number := range maxOwnerAgentCount {
		host.openStream(testOwner, newRegistration(fmt.Sprint(number), 1, 1), "a/")
	}
	c.settle()
	excess := host.openStream(testOwner, newRegistration("excess", 1, 1), "a/")
	restarted := host.openStream(testOwner, newRegistration("0", 2, 1), "a/")
	other := host.openStream("client other", newRegistration("first", 1, 1), "b/")
	c.settle()
	excess.requireState(api.AgentState_AGENT_STATE_REFUSED)
	restarted.requireState(api.AgentState_AGENT_STATE_REGISTERED)
	other.requireState(api.AgentState_AGENT_STATE_REGISTERED)
}

func TestOwnerRewritesItsRowsAtALimitedRate(t *testing.T) {
	c := newTestCluster(t)
	host := c.addHost()
	const prefixSize = 60_000
	agent := host.startAgent("opa", strings.Repeat("a", prefixSize))
	savedCount := uint32(0)
	for ; agent.status.GetConsumerCount() == savedCount; savedCount++ {
		require.Less(t, int(savedCount)*prefixSize, 20<<20)
		agent.sendReport(&api.AgentReport{ConsumerCount: new(savedCount + 1)})
		c.settle()
	}
	other := host.openStream("client other", newRegistration("first", 1, 1), "b/")
	c.settle()
	other.requireState(api.AgentState_AGENT_STATE_REGISTERED)
	c.clock.Advance(time.Second)
	c.settle()
	require.Equal(t, savedCount, agent.status.GetConsumerCount())
}

func measureLiveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestRowsOfShortPrefixesTakeAFewTimesTheirSize(t *testing.T) {
	const agentCount, prefixCount, encodedSize = 40, 5000, 8
	c := newTestCluster(t)
	host, prefixes := c.addHost(), make([]string, prefixCount)
	for index := range prefixes {
		prefixes[index] = fmt.Sprintf("a/%04d", index)
	}
	initialSize := measureLiveHeap()
	for number := range agentCount {
		host.startAgent(fmt.Sprint(number), prefixes...).Close()
	}
	c.streams = nil
	c.requireResult("b", "complete")
	require.Less(t, measureLiveHeap()-initialSize, 4*agentCount*prefixCount*encodedSize)
	runtime.KeepAlive(c)
}
