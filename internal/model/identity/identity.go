// Package identity names the client of a request, on every node that the request passes.
package identity

// Client is the origin of a request. The zero value is the node itself.
type Client struct {
	// Name, Role and Certificate come from the client's certificate, and are empty without TLS.
	Name string
	Role string
	// Certificate is a fingerprint.
	Certificate string
	// Connection distinguishes the clients of one node that have no certificate.
	Connection uint64
}
