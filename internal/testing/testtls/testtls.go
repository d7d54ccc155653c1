// Package testtls issues the certificates of tests, and runs a package's tests a second time with TLS.
package testtls

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/serving/auth"
)

const allowingGrants = `grants = [{client = "test", read = [""], write = [""]}, {replica = "*", write = [""]}]`

// Current secures the nodes and clients of packages testcluster and testnode. It is nil, which
// means plaintext, except in the second run of RunWithoutAndWithTLS.
var Current *Authority

// Authority is a CA and a permissions file in one directory. It panics if it cannot write there.
type Authority struct {
	directory string
	issuer    *auth.Authority
	mutex     sync.Mutex
	files     map[auth.Identity]config.TLS
}

// RunWithoutAndWithTLS calls runTests, such as testing.M.Run, twice unless it fails, and exits with its status.
func RunWithoutAndWithTLS(runTests func() int) {
	status := runTests()
	if status == 0 {
		fmt.Println("Running the tests again with TLS")
		directory := requireValue(os.MkdirTemp("", "tidemark-tls-"))
		Current = NewAuthority(directory, allowingGrants)
		http.DefaultClient = &http.Client{Transport: &http.Transport{TLSClientConfig: GetClientConfig()}}
		status = runTests()
		os.RemoveAll(directory)
	}
	os.Exit(status)
}

// GetClientConfig returns the configuration of a client that Current grants every key.
func GetClientConfig() *tls.Config { return Current.NewClientConfig(auth.RoleClient, "test") }

// NewAuthority creates a CA in directory, and a permissions file with the text of grants.
func NewAuthority(directory, grants string) *Authority {
	a := &Authority{directory: directory, issuer: requireValue(auth.OpenAuthority(directory)), files: map[auth.Identity]config.TLS{}}
	return requireValue(a, os.WriteFile(a.GetPermissionsFile(), []byte(grants), 0o600))
}

// GetPermissionsFile returns the file's path, or "" if a is nil.
func (a *Authority) GetPermissionsFile() string {
	if a == nil {
		return ""
	}
	return filepath.Join(a.directory, "permissions.toml")
}

// GetFiles issues a certificate at the first call for an identity. It returns no files if a is nil.
func (a *Authority) GetFiles(role auth.Role, name string) config.TLS {
	if a == nil {
		return config.TLS{}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	identity := auth.Identity{Name: name, Role: role}
	if _, isIssued := a.files[identity]; !isIssued {
		a.files[identity] = a.IssueFiles(role, name, time.Hour)
	}
	return a.files[identity]
}

// IssueFiles replaces the certificate and the key of an identity.
func (a *Authority) IssueFiles(role auth.Role, name string, lifetime time.Duration) config.TLS {
	return requireValue(a.issuer.IssueCertificate(auth.Identity{Name: name, Role: role}, []string{"127.0.0.1"}, lifetime))
}

// NewClientConfig returns nil if a is nil.
func (a *Authority) NewClientConfig(role auth.Role, name string) *tls.Config {
	return LoadClientConfig(a.GetFiles(role, name))
}

// LoadClientConfig returns a configuration that keeps the present content of files.
func LoadClientConfig(files config.TLS) *tls.Config {
	return requireValue(auth.LoadCredentials(files)).NewClientConfig(auth.RoleVoter, auth.RoleReplica)
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
