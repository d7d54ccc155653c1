package consensus

import (
	"testing"
	"time"
)

func TestStaleReasonNamesTheCauseOfTheLag(t *testing.T) {
	for expected, injectFault := range map[string]func(*testCluster){
		"batches are saved late, because of the slow disks of A, B, C": func(c *testCluster) {
			for _, v := range c.voters {
				v.isDiskStalled = true
			}
		},
		"voter C is behind, because its disk is slow":                 func(c *testCluster) { c.getVoter("C").isDiskStalled, c.getVoter("C").isStoreStalled = true, true },
		"voter C is behind, because its store applies batches slowly": func(c *testCluster) { c.getVoter("C").isStoreStalled = true },
		"voter C cannot reach writer A":                               func(c *testCluster) { c.dropUnless(func(p packet) bool { return !p.isFrom("C") }) },
		"voter C is behind, because the batches of writer A are saved late or arrive late": func(c *testCluster) {
			c.dropUnless(func(p packet) bool { return !p.isAppend() || !p.isTo("C") })
		},
	} {
		c := newCluster(t, 3)
		c.advanceTime(time.Second)
		injectFault(c)
		c.waitUntil(expected, func() bool { return c.getMachine("C").GetStaleReason() == expected })
	}
}
