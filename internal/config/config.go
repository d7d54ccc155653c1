// Package config defines and validates a node's settings.
package config

import (
	"errors"
	"fmt"
	"net"
	"time"
)

// Common holds the settings that voters and replicas share. A voter reads them
// from its file, and a replica from flags of the same names.
type Common struct {
	Name          string `toml:"name"`
	DataDirectory string `toml:"data_dir"`
	// Listen serves the native API, the etcd API and other nodes.
	Listen string `toml:"listen,omitempty"`
	// HTTPListen serves HTTP/JSON, metrics, probes and the status page. Empty turns them off.
	HTTPListen string `toml:"http_listen,omitempty"`
	// Insecure allows a listen address other than loopback without TLS.
	Insecure bool `toml:"insecure,omitempty"`
	TLS      TLS  `toml:"tls,omitempty"`
	// PermissionsFile grants client identities access to key prefixes.
	PermissionsFile string    `toml:"permissions_file,omitempty"`
	Retention       Retention `toml:"retention,omitempty"`
	// ReadyWhen is the state in which /readyz succeeds: ReadyWhenServing, the default, or ReadyWhenComplete.
	ReadyWhen string `toml:"ready_when,omitempty"`
	// MaxConnections bounds the open connections of each listener. Zero selects DefaultMaxConnections.
	MaxConnections int `toml:"max_connections,omitempty"`
	// ServeStale is a setting of earlier releases, which Validate refuses.
	ServeStale bool `toml:"serve_stale,omitempty"`
	// EtcdProgressInterval is the time between the responses of an idle etcd watch with progress_notify.
	EtcdProgressInterval Duration `toml:"etcd_progress_interval,omitempty"`
}

// The values of Common.ReadyWhen.
const (
	ReadyWhenServing  = "serving"
	ReadyWhenComplete = "complete"
)

// DefaultMaxConnections admits a connection from each of a large fleet's forwarders and clients.
const DefaultMaxConnections = 16384

// TLS names PEM files. Either the first three are set or none is.
type TLS struct {
	CAFile          string `toml:"ca_file,omitempty"`
	CertificateFile string `toml:"cert_file,omitempty"`
	KeyFile         string `toml:"key_file,omitempty"`
	// ClientCAFile holds further CAs, which can sign only for clients.
	ClientCAFile string `toml:"client_ca_file,omitempty"`
}

// IsEnabled reports whether any file is set.
func (t TLS) IsEnabled() bool { return t != TLS{} }

// Validate returns an error if only some files are set.
func (t TLS) Validate() error {
	if t.IsEnabled() && (t.CAFile == "" || t.CertificateFile == "" || t.KeyFile == "") {
		return errors.New("TLS needs a CA file, a certificate file and a key file")
	}
	return nil
}

// Retention bounds the history that a node keeps whole. Zero selects the store's default.
type Retention struct {
	Duration Duration `toml:"duration,omitempty"`
	Bytes    int64    `toml:"bytes,omitempty"`
	Changes  int64    `toml:"changes,omitempty"`
}

// Duration is a time.Duration that is written as text, such as "10m".
type Duration struct {
	time.Duration
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// Validate returns an error that names the first invalid setting.
func (n *Common) Validate() error {
	switch {
	case n.ServeStale:
		return errors.New("--serve-stale (serve_stale) was removed, because a node cannot tell whether its disk is outdated: " +
			"start the node on the same data directory without it, while it can reach the writer")
	case n.DataDirectory == "":
		return errors.New("the data directory is not set")
	case n.Retention.Duration.Duration < 0 || n.Retention.Bytes < 0 || n.Retention.Changes < 0:
		return fmt.Errorf("retention of %v, %d bytes and %d changes is negative", n.Retention.Duration, n.Retention.Bytes, n.Retention.Changes)
	case n.ReadyWhen != "" && n.ReadyWhen != ReadyWhenServing && n.ReadyWhen != ReadyWhenComplete:
		return fmt.Errorf("readiness is %q, expected %q or %q", n.ReadyWhen, ReadyWhenServing, ReadyWhenComplete)
	case n.EtcdProgressInterval.Duration < 0:
		return fmt.Errorf("etcd progress interval of %v is negative", n.EtcdProgressInterval)
	case n.MaxConnections < 0:
		return fmt.Errorf("the connection limit of %d is negative", n.MaxConnections)
	case n.PermissionsFile != "" && !n.TLS.IsEnabled():
		return errors.New("a permissions file needs TLS, because identities come from certificates")
	}
	for _, address := range []string{n.Listen, n.HTTPListen} {
		if err := n.validateListenAddress(address); err != nil {
			return err
		}
	}
	return n.TLS.Validate()
}

func (n *Common) validateListenAddress(address string) error {
	if address == "" {
		return nil
	}
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("listen %w", err)
	}
	if !n.TLS.IsEnabled() && !n.Insecure && !isLoopbackHost(host) {
		return fmt.Errorf("listen address %q is not loopback and TLS is off, so anyone who reaches it could write: configure TLS, or pass --insecure", address)
	}
	return nil
}

// isLoopbackHost reports whether host is localhost or a loopback IP address.
func isLoopbackHost(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
