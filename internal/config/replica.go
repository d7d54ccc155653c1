package config

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"time"
	"unicode"
)

// Replica holds a replica's settings.
type Replica struct {
	Common
	Region string
	// Join holds the addresses of any nodes of the cluster.
	Join []string
	// Cluster, if set, is the name of the only cluster that the replica joins.
	Cluster string
	// Advertise is where other replicas reach this one. It defaults to the bound Listen address.
	Advertise string
	// CopyRateLimit bounds the background copy of values, in bytes per second. Zero is unlimited.
	CopyRateLimit int64
	// MaxConnectionAge, if not zero, is the age at which a gRPC client is asked to reconnect.
	MaxConnectionAge time.Duration
}

// Validate returns an error that names the first invalid setting.
func (r *Replica) Validate() error {
	switch {
	case r.Region == "":
		return errors.New("the region is not set")
	case len(r.Join) == 0:
		return errors.New("no address to join is set")
	case r.MaxConnectionAge < 0:
		return fmt.Errorf("the maximum connection age of %v is negative", r.MaxConnectionAge)
	case r.CopyRateLimit < 0:
		return fmt.Errorf("the copy rate limit of %d is negative", r.CopyRateLimit)
	}
	for _, address := range r.Join {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("join %w", err)
		}
		if strings.ContainsFunc(address, unicode.IsSpace) {
			return fmt.Errorf("join address %q contains white space", address)
		}
	}
	if err := validateDialAddress(r.Advertise); r.Advertise != "" && err != nil {
		return fmt.Errorf("advertise %w", err)
	}
	return r.Common.Validate()
}
