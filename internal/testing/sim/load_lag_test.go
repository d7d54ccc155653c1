package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
)

// writeBurstBesideAnImport returns the first error of 16 MiB of writes on a gateway
// whose link carries gatewayRate, while another gateway imports at 20 MB/s for 2 s.
func writeBurstBesideAnImport(t *testing.T, gatewayRate float64) (err error) {
	c := startLoadCluster(t, loadPeakRate)
	g, value := c.gateways[1], make([]byte, compression.MaxValueSize/2)
	g.link.rate = gatewayRate
	imported, endTime := &loadClient{name: "import", value: value}, c.now+2*time.Second
	var submitNext func()
	submitNext = func() {
		if c.now < endTime {
			c.submitWrite(c.gateways[0], imported, submitNext)
		}
	}
	for range 8 << 20 / len(value) {
		submitNext()
	}
	c.runUntil(endTime)

	for range 16 << 20 / len(value) {
		g.session.Submit(forward.Request{Transaction: txn.New(txn.NewPut([]byte("burst"), value))}, func(result forward.Result) { err = cmp.Or(err, result.Err) }, c.now)
	}
	for g.session.GetPendingCount() > 0 {
		c.runFor(tickInterval)
	}
	return err
}

func TestLoadOfAnImportLetsARegionWithAnEqualLinkSaveBulkWrites(t *testing.T) {
	require.NoError(t, writeBurstBesideAnImport(t, loadPeakRate))
}

func TestLoadOfAnImportLetsARegionWithASlowerLinkSaveBulkWrites(t *testing.T) {
	require.NoError(t, writeBurstBesideAnImport(t, loadPeakRate/4))
}
