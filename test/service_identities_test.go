package test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spiffe/go-spiffe/v2/proto/spiffe/workload"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/client/credentials"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/admin"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

func getServiceID(index int) string {
	return fmt.Sprintf("spiffe://example.org/ns/team-%d/sa/service-%d", index/100, index)
}

func getServicePrefix(index int) string {
	return fmt.Sprintf("access/team-%d/service-%d/", index/100, index)
}

func (c *securedCluster) connectGoClient(tlsConfig *tls.Config) *client.Client {
	connected, err := client.New(client.Options{Endpoints: []string{c.slots[0].Address}, TLS: tlsConfig})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connected.Close() })
	return connected
}

func TestOneTemplateSeparatesEveryService(t *testing.T) {
	c := startSecuredCluster(t)
	c.runScript(exitSuccess, "tidemark admin permissions grant --client 'spiffe://example.org/ns/{namespace}/sa/{service}' --read 'access/{namespace}/{service}/'")
	var services errgroup.Group
	services.SetLimit(4)
	for i := range selectSize(100, 80_000) {
		services.Go(func() error {
			files := c.authority.IssueFiles(auth.RoleClient, getServiceID(i), time.Hour)
			service := &http.Client{Transport: &http.Transport{TLSClientConfig: testtls.LoadClientConfig(files)}}
			defer service.CloseIdleConnections()
			defer os.Remove(files.CertificateFile)
			defer os.Remove(files.KeyFile)
			for offset, expected := range []int{http.StatusOK, http.StatusForbidden} {
				response, err := service.Get("https://" + c.listHosts()[i%4].settings.HTTPListen + "/v1/list?prefix=" + getServicePrefix(i+offset))
				if err != nil {
					return err
				}
				response.Body.Close()
				assert.Equal(t, expected, response.StatusCode, getServiceID(i))
			}
			return nil
		})
	}
	require.NoError(t, services.Wait())
}

func TestConcurrentChangesAmongManyGrantsSucceed(t *testing.T) {
	c := startSecuredCluster(t)
	grantCount := selectSize(2500, 200_000)
	var file strings.Builder
	for i := range grantCount {
		fmt.Fprintf(&file, "[[grants]]\nclient = %q\nread = [%q]\nwrite = [%[2]q]\n", getServiceID(i), getServicePrefix(i))
	}
	network := transport.Network{Dialer: new(net.Dialer), TLS: c.authority.NewClientConfig(auth.RoleAdministrator, "ops")}
	writer := c.connectGoClient(network.TLS)
	measureWrites(t, writer, "idle", func() { time.Sleep(time.Second) })
	measureWrites(t, writer, "apply", func() { c.runScript(exitSuccess, "tidemark admin permissions apply "+writeFile(t, file.String())) })
	measureWrites(t, writer, "100 changes", func() {
		var changes errgroup.Group
		for i := range 100 {
			edit := access.Edit{Kind: access.EditAdd, Rows: access.Grant{Client: getServiceID(i), Read: []string{"added/"}}.ListRows()}
			changes.Go(func() error {
				return admin.Call(t.Context(), network, []string{c.slots[i%3].Address}, func(voters peerpb.AdminClient) error {
					_, err := voters.ReplaceGrants(t.Context(), &peerpb.ReplaceGrantsRequest{Edit: sequencer.EncodeGrantEdit(edit)})
					return err
				})
			})
		}
		require.NoError(t, changes.Wait())
	})
	require.Equal(t, "100\n", c.runScript(exitSuccess, "tidemark admin permissions show | grep -c added/"))

	c.runScript(exitSuccess, "tidemark backup backup.tmb")
	c.replica.stopNode()
	require.NoError(t, os.RemoveAll(c.replica.settings.DataDirectory))
	c.startHosts(c.replica)
	lastService := &http.Client{Transport: &http.Transport{TLSClientConfig: c.authority.NewClientConfig(auth.RoleClient, getServiceID(grantCount-1)), DisableKeepAlives: true}}
	response, err := lastService.Get("https://" + c.replica.settings.HTTPListen + "/v1/list?prefix=" + getServicePrefix(grantCount-1))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

// measureWrites requires that writes succeed during runPhase, and logs their latency.
func measureWrites(t *testing.T, writer *client.Client, phase string, runPhase func()) {
	var latencies []time.Duration
	var isDone atomic.Bool
	var writes errgroup.Group
	startTime := time.Now()
	writes.Go(func() (err error) {
		for err == nil && (len(latencies) == 0 || !isDone.Load()) {
			putTime := time.Now()
			_, err = writer.Put(t.Context(), "other", nil)
			latencies = append(latencies, time.Since(putTime))
		}
		return err
	})
	runPhase()
	isDone.Store(true)
	require.NoError(t, writes.Wait())
	slices.Sort(latencies)
	t.Logf("%s took %v: %d writes, p99 %v, slowest %v", phase, time.Since(startTime), len(latencies), latencies[len(latencies)*99/100], slices.Max(latencies))
}

// mockWorkloadAPI streams the certificate in files.
type mockWorkloadAPI struct {
	workload.UnimplementedSpiffeWorkloadAPIServer
	files config.TLS
}

func (m *mockWorkloadAPI) FetchX509SVID(_ *workload.X509SVIDRequest, stream workload.SpiffeWorkloadAPI_FetchX509SVIDServer) error {
	roots, err := auth.LoadChain(m.files.CAFile)
	for err == nil && clock.Sleep(stream.Context(), 100*time.Millisecond) {
		pair, loadError := tls.LoadX509KeyPair(m.files.CertificateFile, m.files.KeyFile)
		if loadError != nil {
			continue // A renewal is in progress.
		}
		key, _ := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
		svid := &workload.X509SVID{SpiffeId: pair.Leaf.URIs[0].String(), X509Svid: pair.Leaf.Raw, X509SvidKey: key, Bundle: roots[0].Raw}
		err = stream.Send(&workload.X509SVIDResponse{Svids: []*workload.X509SVID{svid}})
	}
	return err
}

func startMockWorkloadAPI(t *testing.T, files config.TLS) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	workload.RegisterSpiffeWorkloadAPIServer(server, &mockWorkloadAPI{files: files})
	go func() { _ = server.Serve(listener) }() // It ends with Stop.
	t.Cleanup(server.Stop)
	return "tcp://" + listener.Addr().String()
}

func TestClientsOutliveTheirCertificates(t *testing.T) {
	c := startSecuredCluster(t)
	lifetime, duration := selectSize(8*time.Second, time.Minute), selectSize(10*time.Second, 10*time.Minute)
	c.runScript(exitSuccess, "tidemark admin permissions grant --read '' --write '' --client "+getServiceID(0))
	files := c.authority.IssueFiles(auth.RoleClient, getServiceID(0), lifetime)
	fromFiles, err := credentials.LoadFiles(files.CAFile, files.CertificateFile, files.KeyFile)
	require.NoError(t, err)
	fromAPI, source, err := credentials.OpenWorkloadAPI(testnode.NewContext(t), startMockWorkloadAPI(t, files), files.CAFile)
	require.NoError(t, err)
	defer source.Close()

	ctx, cancel := context.WithTimeout(t.Context(), duration+progressTimeout)
	var renewals, clients errgroup.Group
	renewals.Go(func() error {
		for clock.Sleep(ctx, lifetime/2) {
			c.authority.IssueFiles(auth.RoleClient, getServiceID(0), lifetime)
		}
		return nil
	})
	for key, tlsConfig := range map[string]*tls.Config{"files": fromFiles, "workload-api": fromAPI} {
		connected := c.connectGoClient(tlsConfig)
		clients.Go(func() error {
			count, err := writeAndWatch(ctx, connected, key, time.Now().Add(duration))
			t.Logf("%s: %d puts, gets and events", key, count)
			return err
		})
	}
	assert.NoError(t, clients.Wait())
	cancel()
	require.NoError(t, renewals.Wait())
}

// writeAndWatch puts and gets key until endTime, and returns an error unless one watch delivers each put exactly once.
func writeAndWatch(ctx context.Context, connected *client.Client, key string, endTime time.Time) (count int, _ error) {
	for update, err := range connected.Watch(ctx, key, 0) {
		switch {
		case err != nil:
			return count, err
		case count > 0 && len(update.Events) == 0:
			continue
		case count > 0 && (len(update.Events) != 1 || string(update.Events[0].Value) != fmt.Sprint(count)):
			return count, fmt.Errorf("the watch delivered %v, expected the value %d", update.Events, count)
		case time.Now().After(endTime):
			return count, nil
		}
		time.Sleep(10 * time.Millisecond)
		count++
		if _, err := connected.Put(ctx, key, fmt.Append(nil, count)); err != nil {
			return count, err
		}
		if _, err := connected.Get(ctx, key); err != nil {
			return count, err
		}
	}
	return count, ctx.Err()
}
