package agent

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"
)

const (
	unixScheme = "unix:"
	// minOPAValidity exceeds the interval of a mirror's renewals, and the age of the proof in each.
	minOPAValidity = 3 * time.Second
)

// Settings holds the flags of the agent command, which docs/agents.md describes.
type Settings struct {
	Name                string
	Endpoints, Prefixes []string
	TLS                 *tls.Config
	ClusterID           string
	MaxMemory           int64
	AllowStale          bool
	DataDirectory       string
	DeregistersOnStop   bool

	Listen, HTTPListen, MonitorListen string
	Insecure                          bool

	OPAValidity time.Duration
	// OPACount is negative unless it is set.
	OPACount int

	OutputDirectory, ReloadCommand string
	ReloadTimeout                  time.Duration
}

// Validate leaves the name, the endpoints and the prefixes to the mirror.
func (s *Settings) Validate() error {
	switch {
	case s.Listen == "" && s.HTTPListen == "" && s.OutputDirectory == "":
		return errors.New("the agent would deliver nothing: set --listen, --http-listen or --output-dir")
	case s.ReloadCommand != "" && s.OutputDirectory == "":
		return errors.New("--reload-command needs --output-dir")
	case s.OPACount > 0 && s.HTTPListen == "":
		return errors.New("--opa-count needs --http-listen")
	case s.ReloadTimeout <= 0:
		return fmt.Errorf("--reload-timeout is %v, expected a positive duration", s.ReloadTimeout)
	case s.OPAValidity < minOPAValidity:
		return fmt.Errorf("--opa-validity is %v, expected at least %v", s.OPAValidity, minOPAValidity)
	}
	return errors.Join(s.validateLocalAddress(s.Listen), s.validateLocalAddress(s.HTTPListen))
}

func (s *Settings) validateLocalAddress(address string) error {
	if address == "" || strings.HasPrefix(address, unixScheme) {
		return nil
	}
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("listen %w", err)
	}
	if !s.Insecure && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return fmt.Errorf("listen address %q is not loopback, so anyone who reaches it could read the keys and acknowledge for OPA: "+
			"use 127.0.0.1 or unix:PATH, with --monitor-listen for probes, or pass --insecure", address)
	}
	return nil
}
