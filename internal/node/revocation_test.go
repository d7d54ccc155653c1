package node_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/admin"
)

func newNetwork(files config.TLS) transport.Network {
	return transport.Network{Dialer: &net.Dialer{}, TLS: testtls.LoadClientConfig(files)}
}

func (c *testCluster) connectWith(files config.TLS, address string) *grpc.ClientConn {
	connection, err := newNetwork(files).Connect(address)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	return connection
}

func (c *testCluster) callAdmin(call func(peerpb.AdminClient) error) error {
	return admin.Call(testnode.NewContext(c.t), newNetwork(c.issueFiles(auth.RoleAdministrator, "ops")), []string{c.voters[0].Listen}, call)
}

func (c *testCluster) readCertificate(files config.TLS) []byte {
	certificate, err := auth.LoadCertificate(files.CertificateFile)
	require.NoError(c.t, err)
	return certificate.Raw
}

func (c *testCluster) revokeCertificate(certificate []byte) error {
	return c.sendRevocation(&peerpb.RevokeCertificatesRequest{Certificate: certificate})
}

func (c *testCluster) revokeKey(certificate []byte) error {
	return c.sendRevocation(&peerpb.RevokeCertificatesRequest{Certificate: certificate, KeyOnly: true})
}

func (c *testCluster) sendRevocation(request *peerpb.RevokeCertificatesRequest) error {
	return c.callAdmin(func(voter peerpb.AdminClient) error {
		_, err := voter.RevokeCertificates(testnode.NewContext(c.t), request)
		return err
	})
}

// putValue repeats a put that a change of the writer refuses.
func (c *testCluster) putValue(key, value string) (cursor uint64) {
	billing := c.connectClient("billing", c.voters[0].Listen)
	testnode.WaitUntil(c.t, "the put is saved", func() bool {
		var err error
		cursor, err = billing.Put(testnode.NewContext(c.t), key, []byte(value))
		return err == nil
	})
	return cursor
}

func TestOpenStreamsCarryNoWriteAfterTheRevocation(t *testing.T) {
	t.Parallel()
	const key, secret = "billing/secret", "after the revocation"
	c, ctx := startTestCluster(t), testnode.NewContext(t)
	leaked := c.issueFiles(auth.RoleReplica, "leaked")
	source := peerpb.NewReplicationClient(c.connectWith(leaked, c.voters[0].Listen))
	pushed, err := source.Subscribe(ctx, &peerpb.SubscribeRequest{})
	require.NoError(t, err)
	pulled, err := source.SubscribeBackup(ctx)
	require.NoError(t, err)
	require.NoError(t, pulled.Send(&peerpb.PullRequest{IsPulling: true}))
	subscriptions := []func() (*peerpb.BatchGroup, error){pushed.Recv, pulled.Recv}
	for _, receiveGroup := range subscriptions {
		_, err = receiveGroup()
		require.NoError(t, err)
	}
	values, err := source.ReadValues(ctx)
	require.NoError(t, err)
	require.NoError(t, values.Send(&peerpb.ReadValuesRequest{IsUrgent: true}))
	_, err = values.Recv()
	require.NoError(t, err)

	require.NoError(t, c.revokeCertificate(c.readCertificate(leaked)))
	cursor := c.putValue(key, secret)

	_ = values.Send(&peerpb.ReadValuesRequest{Keys: [][]byte{[]byte(key)}, Versions: []uint64{cursor}}) // An error shows in Recv.
	_, valuesErr := values.Recv()
	for _, receiveGroup := range subscriptions {
		for group, err := receiveGroup(); err == nil; group, err = receiveGroup() {
			for _, data := range group.Batches {
				received, err := batch.Unpack(data, nil)
				require.NoError(t, err)
				require.Less(t, received.GetPosition().Cursor, cursor)
			}
		}
	}
	require.Error(t, valuesErr)
	require.NoError(t, ctx.Err(), "a stream stayed open")
}

func TestKeyOfANeededVoterIsNotRevokedInAClientCertificate(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	newClientCertificate := func(voter config.TLS) []byte {
		pair, err := tls.LoadX509KeyPair(voter.CertificateFile, voter.KeyFile)
		require.NoError(t, err)
		template := &x509.Certificate{Subject: pkix.Name{CommonName: "scraper", OrganizationalUnit: []string{string(auth.RoleClient)}}}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, pair.Leaf.PublicKey, pair.PrivateKey)
		require.NoError(t, err)
		return certificate
	}
	testnode.WaitUntil(t, "one voter's key is revoked", func() bool { return c.revokeKey(newClientCertificate(c.voters[2].TLS)) == nil })
	c.putValue("billing/a", "1")
	require.ErrorContains(t, c.revokeKey(newClientCertificate(c.voters[1].TLS)), "of 3 voters would remain")
	testnode.WaitUntil(t, "a client's own key is revoked", func() bool {
		return c.revokeCertificate(c.readCertificate(c.issueFiles(auth.RoleClient, "leaked"))) == nil
	})
}

func TestEachOfSeveralQuickPermissionChangesIsCounted(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: newNetwork(c.issueFiles(auth.RoleClient, "scraper")).TLS}, Timeout: testnode.Timeout}
	getChangeCount := func() (count int) {
		response, err := httpClient.Get("https://" + c.voters[0].HTTPListen + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		_, value, _ := strings.Cut(string(text), "\ntidemark_permission_changes_total ")
		_, err = fmt.Sscan(value, &count)
		require.NoError(t, err)
		return count
	}
	revokeNewKey := func() bool {
		return c.revokeCertificate(c.readCertificate(c.issueFiles(auth.RoleClient, "leaked"))) == nil
	}
	testnode.WaitUntil(t, "the voter has seen its first policy", func() bool { return revokeNewKey() && getChangeCount() > 0 })
	const changeCount = 5
	expected := getChangeCount() + changeCount
	for range changeCount {
		testnode.WaitUntil(t, "a key is revoked", revokeNewKey)
	}
	testnode.WaitUntil(t, "the changes are counted", func() bool { return getChangeCount() >= expected })
}

// The revocation of a voter's certificate is always conditional, as that of a client is while a voter does not answer.
func TestConcurrentRevocationsThatLeaveAQuorumAreAllSaved(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	network := newNetwork(c.issueFiles(auth.RoleAdministrator, "ops"))
	var requests []*peerpb.RevokeCertificatesRequest
	for index := range 6 {
		requests = append(requests, &peerpb.RevokeCertificatesRequest{Certificate: c.readCertificate(c.issueFiles(auth.RoleVoter, fmt.Sprint("former-", index)))})
	}
	var calls errgroup.Group
	for _, request := range requests {
		calls.Go(func() error {
			for ctx := testnode.NewContext(t); ; {
				err := admin.Call(ctx, network, []string{c.voters[0].Listen}, func(voter peerpb.AdminClient) error {
					_, err := voter.RevokeCertificates(ctx, request)
					return err
				})
				// A probe that times out on a busy machine causes another refusal.
				if err == nil || ctx.Err() != nil || strings.Contains(err.Error(), "was saved first") {
					return err
				}
			}
		})
	}
	require.NoError(t, calls.Wait())
}
