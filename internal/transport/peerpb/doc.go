// Package peerpb holds the gRPC services that nodes call on each other. The
// protobuf package name, tidemark.peer.v1, versions the wire format.
package peerpb
