package auth

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
)

func TestPermissionsDenyByDefaultAndReload(t *testing.T) {
	path := filepath.Join(t.TempDir(), "permissions.toml")
	writeGrants := func(text string) { require.NoError(t, os.WriteFile(path, []byte(text), 0o600)) }
	writeGrants(`grants = [
		{client = "billing", read = ["billing/"], write = ["billing/rules/"]},
		{client = "*", read = ["public/"]},
		{replica = "edge", write = ["billing/"]}]`)
	grants, err := LoadGrants(path)
	require.NoError(t, err)
	permissions := NewPermissions(grants, PermissionsOptions{FilePath: path, GetState: func() *clusterstate.State { return nil }, Logger: slog.New(slog.DiscardHandler)})
	getAccess := func(role Role, name string) Access {
		return permissions.GetAccess(WithIdentity(t.Context(), Identity{Name: name, Role: role}))
	}
	prefix := func(text string) kv.Range { return kv.NewPrefixRange([]byte(text)) }
	checkDelete := func(access Access, text string) error {
		return access.CheckTransaction(txn.New(txn.NewDelete(prefix(text))))
	}
	billing := getAccess(RoleClient, "billing")
	allowedPut := txn.NewPut([]byte("billing/rules/1"), nil)
	nestedPut := &txn.Operation{Kind: txn.Kind_KIND_NESTED, Nested: txn.New(txn.NewPut([]byte("billing/1"), nil))}

	for i, err := range []error{
		billing.CheckRead(prefix("billing/")), billing.CheckRead(prefix("public/a")), billing.CheckTransaction(txn.New(allowedPut)),
		checkDelete(getAccess(RoleReplica, "edge"), "billing/"), getAccess(RoleReplica, "other").CheckRead(prefix("")),
		getAccess(RoleAdministrator, "ops").CheckCompact(), (*Permissions)(nil).GetAccess(t.Context()).CheckCompact(),
	} {
		require.NoError(t, err, "check %d", i)
	}
	for i, err := range []error{
		billing.CheckRead(prefix("billing")), billing.CheckRead(kv.Range{Key: []byte("billing/"), End: []byte{0}}),
		checkDelete(billing, "billing/"), billing.CheckCompact(),
		billing.CheckTransaction(&txn.Transaction{Conditions: []*txn.Condition{txn.NewVersionCondition([]byte("secret"), 0)}}),
		billing.CheckTransaction(&txn.Transaction{Else: []*txn.Operation{allowedPut, nestedPut}}),
		checkDelete(getAccess(RoleClient, "edge"), "billing/"), checkDelete(getAccess(RoleReplica, "billing"), "billing/rules/"),
		permissions.GetAccess(t.Context()).CheckRead(prefix("public/")),
	} {
		require.ErrorIs(t, err, ErrPermissionDenied, "check %d", i)
	}

	writeGrants(`grants = [{read = [""]}]`)
	require.ErrorContains(t, permissions.ReloadFile(), "exactly one of client and replica")
	require.NoError(t, billing.CheckRead(prefix("billing/")))
	writeGrants("")
	require.NoError(t, permissions.ReloadFile())
	require.ErrorIs(t, billing.CheckRead(prefix("billing/")), ErrPermissionDenied)
}

func issueCredentials(t *testing.T, authority *Authority, role Role) *Credentials {
	files, err := authority.IssueCertificate(Identity{Name: "test", Role: role}, nil, time.Hour)
	require.NoError(t, err)
	credentials, err := LoadCredentials(files)
	require.NoError(t, err)
	return credentials
}

// runHandshake returns the client identity that server sees, or the error of either side.
func runHandshake(t *testing.T, server *Credentials, clientConfig *tls.Config) (Identity, error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server.NewServerConfig(tls.RequireAndVerifyClientCert))
	require.NoError(t, err)
	defer listener.Close()
	clientErr := make(chan error, 1)
	go func() {
		connection, err := tls.Dial("tcp", listener.Addr().(*net.TCPAddr).String(), clientConfig)
		if err == nil {
			_, _ = io.Copy(io.Discard, connection)
			_ = connection.Close()
		}
		clientErr <- err
	}()
	connection, err := listener.Accept()
	require.NoError(t, err)
	serverErr := connection.(*tls.Conn).Handshake()
	state := connection.(*tls.Conn).ConnectionState()
	_ = connection.Close()
	return GetConnectionIdentity(&state), cmp.Or(<-clientErr, serverErr)
}

func TestHandshakeChecksBothCertificates(t *testing.T) {
	authority, err := OpenAuthority(t.TempDir())
	require.NoError(t, err)
	foreignAuthority, err := OpenAuthority(t.TempDir())
	require.NoError(t, err)
	replica, client := issueCredentials(t, authority, RoleReplica), issueCredentials(t, authority, RoleClient)
	presentCertificate := func(issuer *Authority, lifetime time.Duration) *tls.Config {
		files, err := issuer.IssueCertificate(Identity{Name: "other", Role: RoleClient}, nil, lifetime)
		require.NoError(t, err)
		certificate, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
		require.NoError(t, err)
		config := client.NewClientConfig(RoleReplica)
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		return config
	}
	withoutCertificate := client.NewClientConfig(RoleReplica)
	withoutCertificate.GetClientCertificate = nil

	identity, err := runHandshake(t, replica, client.NewClientConfig(RoleReplica))
	require.NoError(t, err)
	require.Equal(t, client.GetClient(), identity.GetClient())
	require.Equal(t, `client "test"`, identity.String())
	for _, test := range []struct {
		server   *Credentials
		client   *tls.Config
		expected string
	}{
		{replica, withoutCertificate, "didn't provide a certificate"},
		{replica, presentCertificate(authority, -time.Minute), "expired"},
		{replica, presentCertificate(foreignAuthority, time.Hour), "unknown authority"},
		{issueCredentials(t, foreignAuthority, RoleReplica), client.NewClientConfig(RoleReplica), "unknown authority"},
		{replica, client.NewClientConfig(RoleVoter), `server is replica "test"`},
		{client, replica.NewClientConfig(RoleVoter, RoleReplica), "incompatible key usage"},
	} {
		_, err := runHandshake(t, test.server, test.client)
		require.ErrorContains(t, err, test.expected)
	}
}

func TestReloadTakesValidCertificatesOnly(t *testing.T) {
	authority, err := OpenAuthority(t.TempDir())
	require.NoError(t, err)
	voter := issueCredentials(t, authority, RoleVoter)
	getSerialNumber := func() string { return voter.current.Load().certificate.Leaf.SerialNumber.String() }
	original := getSerialNumber()

	_, err = authority.IssueCertificate(Identity{Name: "test", Role: RoleVoter}, nil, -time.Minute)
	require.NoError(t, err)
	require.ErrorContains(t, voter.Reload(acceptIdentity), "expired")
	require.Equal(t, original, getSerialNumber())

	_, err = authority.IssueCertificate(Identity{Name: "test", Role: RoleVoter}, nil, time.Hour)
	require.NoError(t, err)
	require.NoError(t, voter.Reload(acceptIdentity))
	require.NotEqual(t, original, getSerialNumber())
}

func TestNodeCertificateWithoutTheServerUsageIsRefused(t *testing.T) {
	authority, err := OpenAuthority(t.TempDir())
	require.NoError(t, err)
	credentials := issueCredentials(t, authority, RoleVoter)
	previous := credentials.GetClient()
	require.NoError(t, authority.writePair(credentials.files, &x509.Certificate{
		Subject: credentials.current.Load().certificate.Leaf.Subject, NotAfter: time.Now().Add(time.Hour), ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}))
	require.ErrorContains(t, credentials.Reload(acceptIdentity), "needs the server extended key usage")
	require.Equal(t, previous, credentials.GetClient())
}

func TestLetterCaseInAPermissionsFileDropsNoGrant(t *testing.T) {
	grants, _, err := parseGrantsFile("a.toml", []byte("[[grants]]\nclient = 'a'\nread = ['d']\n[[Grants]]\n'Client' = 'B'\nREAD = ['C']\n"))
	require.NoError(t, err)
	require.Equal(t, []access.Grant{{Client: "B", Read: []string{"C"}}, {Client: "a", Read: []string{"d"}}}, grants.ListGrants())
	for _, text := range []string{
		"[[grants]]\nclient = 'a'\nread = ['a']\nRead = ['b']\n",
		"\n\n\ngrants = [{client = 'a', read = ['a'], Read = ['b']}]\n",
		"grants = [{client = 'a'}]\n\n\nGrants = []\n",
	} {
		_, _, err = parseGrantsFile("a.toml", []byte(text))
		require.ErrorContains(t, err, "a.toml:4:", text)
	}
}

func TestExpiryCoversTheWholeChain(t *testing.T) {
	directory, expiry := t.TempDir(), time.Now().Add(time.Minute)
	creator := &Authority{directory: directory}
	template := &x509.Certificate{NotAfter: expiry, KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true}
	require.NoError(t, creator.writePair(creator.getFiles(authorityName), template))
	authority, err := OpenAuthority(directory)
	require.NoError(t, err)
	require.WithinDuration(t, expiry, issueCredentials(t, authority, RoleVoter).GetExpiry(), time.Second)
}

func TestInvalidPermissionsFileIsRefusedWithItsLine(t *testing.T) {
	const valid = "[[grants]]\nclient = 'a'\n"
	for text, expected := range map[string]string{
		valid + "wirte = ['a/']":                           `file:3: unknown setting "grants.wirte"`,
		valid + "read = ['svc/*']":                         `file:1: grant 1 has the prefix "svc/*", but * is no wildcard: write "svc/"`,
		valid + "[[grants]]\nreplica = 'b'\nread = ['a/']": "file:3: grant 2 limits what a replica reads",
		"grants = [{replica = 'b', read = []}]":            "limits what a replica reads",
		"grants = [{replica = 'b', clients = []}]":         "empty list of clients",
		valid + "write = 'a/'":                             "file:3: ",
		valid + "\n[[grants]]\nread = ['']":                "file:4: grant 2 must set exactly one",
		valid + "replica = 'b'":                            "file:1: grant 1 must set exactly one",
		"grants = [\n{client = 'a'},\n{read = ['']}]":      "file:3: grant 2 must set exactly one",
		"\n[grants]\nread = ['']":                          "file:2: ",
		"\ngrants.read = ['']":                             "file:2: ",
		"grants = [{}]\nGrants = []\n[[GRANTS]]":           "file:",
	} {
		_, _, err := parseGrantsFile("file", []byte(text))
		require.ErrorContains(t, err, expected, text)
	}
}
