package packetnet

import (
	"fmt"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/dosmark/tidemark/internal/dev/netfault"
)

// Path carries the packets from the hosts of one region to those of another.
// A method without an error result fails only with the process of the paths, which Network.Close reports.
type Path struct {
	Source, Target string

	process *pathProcess
	index   int
}

// Statistics describes an interval of one path.
type Statistics struct {
	netfault.Counters
	// The other fields are the errors of the emulation. Lateness holds the microseconds by which
	// each packet was delivered too late, and UnreadPackets were dropped before the thread read them.
	Lateness      *hdrhistogram.Histogram
	UnreadPackets int64
}

func (p *Path) callService(method string, argument, result any) error {
	if err := p.process.client.Call("PathService."+method, argument, result); err != nil {
		return fmt.Errorf("path from %s to %s: %w", p.Source, p.Target, err)
	}
	return nil
}

// SetConditions applies conditions to the packets that are sent from now on.
func (p *Path) SetConditions(conditions netfault.Conditions) {
	_ = p.callService("SetConditions", PathUpdate[netfault.Conditions]{p.index, conditions}, nil)
}

// SetRoute applies route to the packets that are sent from now on.
func (p *Path) SetRoute(route netfault.Route) {
	_ = p.callService("SetRoute", PathUpdate[netfault.Route]{p.index, route}, nil)
}

// GetDeliveredSize returns the bytes that the path has delivered since its start.
func (p *Path) GetDeliveredSize() (size int64) {
	_ = p.callService("GetDeliveredSize", p.index, &size)
	return size
}

// TakeStatistics returns the statistics since the previous call.
func (p *Path) TakeStatistics() (Statistics, error) {
	var encoded EncodedStatistics
	if err := p.callService("TakeStatistics", p.index, &encoded); err != nil {
		return Statistics{}, err
	}
	return Statistics{Counters: encoded.Counters, Lateness: hdrhistogram.Import(encoded.Lateness), UnreadPackets: encoded.UnreadPackets}, nil
}
