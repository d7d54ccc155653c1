package service

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	maxNodeAddressCount = 16
	// addressRefreshInterval bounds how often the open streams of a node cause a scan of the roster.
	addressRefreshInterval = time.Second
)

// addressList is an immutable copy of the addresses of the region's nodes.
type addressList struct {
	addresses []string
	// digest does not depend on the order of addresses.
	digest   uint64
	readTime time.Time
}

func (s *Service) getRegionAddresses(maxAge time.Duration) *addressList {
	list := s.regionAddresses.Load()
	if list == nil || time.Since(list.readTime) >= maxAge {
		list = &addressList{addresses: s.options.Roster.ListRegionAddresses(false), readTime: time.Now()}
		for _, address := range list.addresses {
			list.digest += xxh3.HashString(address)
		}
		s.regionAddresses.Store(list)
	}
	return list
}

// addressAnnouncer tells one mirror which nodes it can use after this one has failed.
type addressAnnouncer struct {
	service    *Service
	sentDigest uint64
}

// takeChanged returns nil if the region's nodes are those of the previous call. It may miss the changes of the last maxAge.
func (a *addressAnnouncer) takeChanged(maxAge time.Duration) []string {
	if a.service.options.Roster == nil {
		return nil
	}
	list := a.service.getRegionAddresses(maxAge)
	if list.digest == a.sentDigest {
		return nil
	}
	a.sentDigest = list.digest
	return sampleAddresses(slices.Clone(list.addresses))
}

// selectOthers leaves out this node.
func (a *addressAnnouncer) selectOthers() []string {
	if a.service.options.Roster == nil {
		return nil
	}
	return sampleAddresses(a.service.options.Roster.ListRegionAddresses(true))
}

func sampleAddresses(addresses []string) []string {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(len(addresses), maxNodeAddressCount)]
}
