package client_test

import (
	"crypto/tls"
	"errors"
	"log"
	"os"
	"testing"

	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

// endpoints are the addresses of a real cluster, for the examples.
var endpoints []string

// tlsConfig has the certificate of a client of that cluster, or is nil for plaintext.
var tlsConfig *tls.Config

func TestMain(m *testing.M) {
	testtls.RunWithoutAndWithTLS(func() int { return runWithCluster(m) })
}

func runWithCluster(m *testing.M) int {
	directory, err := os.MkdirTemp("", "tidemark-client-")
	if err != nil {
		log.Fatal(err)
	}
	cluster, err := testcluster.StartCluster(directory)
	if err != nil {
		log.Fatal(err)
	}
	endpoints = cluster.Endpoints
	tlsConfig = testtls.GetClientConfig()
	status := m.Run()
	if err := errors.Join(cluster.Stop(), os.RemoveAll(directory)); err != nil {
		log.Fatal(err)
	}
	return status
}
