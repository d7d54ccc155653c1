package auth

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spiffe/go-spiffe/v2/proto/spiffe/workload"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// cancelingWorkloadAPI sends the next of responses on each stream, and then ends it with CANCELLED.
type cancelingWorkloadAPI struct {
	workload.UnimplementedSpiffeWorkloadAPIServer
	responses   [][]*workload.X509SVID
	streamCount atomic.Int32
}

func (c *cancelingWorkloadAPI) FetchX509SVID(_ *workload.X509SVIDRequest, stream workload.SpiffeWorkloadAPI_FetchX509SVIDServer) error {
	index := min(int(c.streamCount.Add(1)), len(c.responses)) - 1
	if err := stream.Send(&workload.X509SVIDResponse{Svids: c.responses[index]}); err != nil {
		return err
	}
	return status.Error(codes.Canceled, "the server restarts")
}

func issueSVID(t *testing.T, authority *Authority, id string) *workload.X509SVID {
	files := issueFiles(t, authority, RoleClient, id)
	pair, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	require.NoError(t, err)
	return &workload.X509SVID{SpiffeId: id, X509Svid: pair.Leaf.Raw, X509SvidKey: key, Bundle: authority.pair.Leaf.Raw}
}

// openTestSource returns a function that names the certificate which a client presents to a node that trusts only cluster.
func openTestSource(t *testing.T, cluster *Authority, responses ...[]*workload.X509SVID) (getPresentedName func() string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	workload.RegisterSpiffeWorkloadAPIServer(server, &cancelingWorkloadAPI{responses: responses})
	go func() { _ = server.Serve(listener) }() // It ends with Stop.
	t.Cleanup(server.Stop)
	tlsConfig, source, err := OpenWorkloadConfig(t.Context(), "tcp://"+listener.Addr().String(), cluster.getFiles(authorityName).CAFile)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, source.Close()) })
	return func() string {
		certificate, err := tlsConfig.GetClientCertificate(&tls.CertificateRequestInfo{
			Version: tls.VersionTLS13, SignatureSchemes: []tls.SignatureScheme{tls.ECDSAWithP256AndSHA256}, AcceptableCAs: [][]byte{cluster.pair.Leaf.RawSubject},
		})
		require.NoError(t, err)
		leaf, err := x509.ParseCertificate(certificate.Certificate[0])
		require.NoError(t, err)
		return ParseClient(leaf).Name
	}
}

func TestWorkloadAPIIsFollowedAfterItCancelsAStream(t *testing.T) {
	cluster := newAuthority(t)
	getPresentedName := openTestSource(t, cluster, []*workload.X509SVID{issueSVID(t, cluster, workloadID)}, []*workload.X509SVID{issueSVID(t, cluster, workloadID+"2")})
	require.Eventually(t, func() bool { return getPresentedName() == workloadID+"2" }, 30*time.Second, 10*time.Millisecond)
}

func TestClientPresentsTheFirstSVIDThatTheNodeTrusts(t *testing.T) {
	cluster := newAuthority(t)
	other, err := OpenAuthority(t.TempDir())
	require.NoError(t, err)
	svids := []*workload.X509SVID{issueSVID(t, other, "spiffe://other.org/cart"), issueSVID(t, cluster, workloadID), issueSVID(t, cluster, workloadID+"2")}
	require.Equal(t, workloadID, openTestSource(t, cluster, svids)())
}
