// Accesscheck guards one service with a mirror of that service's policy. It needs a grant for that prefix alone.
// It fails closed: once the mirror's lease has ended, it allows nothing.
//
//	tidemark admin permissions grant --client payments --read access/payments/
//	tidemark put access/payments/checkout allow
//	go run ./examples/accesscheck -service payments -endpoint ADDRESS -tls-ca ca.pem -tls-cert client-payments.pem -tls-key client-payments-key.pem
//	curl '127.0.0.1:8080/?caller=checkout'
//	tidemark delete access/payments/checkout --wait-fleet
//
// Once the last command has succeeded, no running instance allows that caller.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/client/credentials"
)

const startTimeout = 30 * time.Second

// accessHandler answers 200 if the key prefix + caller has the value "allow", 403 if
// it has not, and 503 if the current policy is not known.
type accessHandler struct {
	mirror *client.Mirror
	prefix string
}

func openAccessHandler(ctx context.Context, options client.MirrorOptions, service string) (accessHandler, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	prefix := "access/" + service + "/"
	options.Prefixes = []string{prefix}
	mirror, err := client.OpenMirror(ctx, options)
	return accessHandler{mirror, prefix}, err
}

func (h accessHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// A stale result needs no check: no confirmation of a revocation succeeds while the mirror still answers from before it.
	result, err := h.mirror.Get(h.prefix + request.URL.Query().Get("caller"))
	switch {
	case err != nil:
		http.Error(writer, fmt.Sprint("denied: ", err), http.StatusServiceUnavailable)
	case string(result.Value) != "allow":
		http.Error(writer, fmt.Sprint("denied at cursor ", result.Cursor), http.StatusForbidden)
	default:
		fmt.Fprintln(writer, "allowed at cursor", result.Cursor)
	}
}

func serveAccessChecks(options client.MirrorOptions, service, address string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	handler, err := openAccessHandler(ctx, options, service)
	if err != nil {
		return err
	}
	server := &http.Server{Addr: address, Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { server.Close() })
	if err = server.ListenAndServe(); errors.Is(err, http.ErrServerClosed) {
		err = nil
	}
	return errors.Join(err, handler.mirror.Close())
}

func main() {
	service := flag.String("service", "payments", "service whose policy is under access/SERVICE/")
	endpoints := flag.String("endpoint", "", "comma-separated addresses of nodes in this region")
	caFile := flag.String("tls-ca", "", "the cluster's CA certificate (default: no TLS)")
	certificateFile := flag.String("tls-cert", "", "the service's certificate")
	keyFile := flag.String("tls-key", "", "its private key")
	address := flag.String("listen", "127.0.0.1:8080", "address for access checks")
	flag.Parse()
	options := client.MirrorOptions{Endpoints: strings.Split(*endpoints, ",")}
	var err error
	if *caFile+*certificateFile+*keyFile != "" {
		options.TLS, err = credentials.LoadFiles(*caFile, *certificateFile, *keyFile)
	}
	if err == nil {
		err = serveAccessChecks(options, *service, *address)
	}
	if err != nil {
		log.Fatal(err)
	}
}
