package auth

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func requireFileContent(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func TestIssuingReplacesNoFileOfAnotherName(t *testing.T) {
	for _, names := range [][2]string{{"api-key", "api"}, {"api", "api-key"}} {
		directory := t.TempDir()
		authority, err := OpenAuthority(directory)
		require.NoError(t, err)
		issueCertificate := func(name string) error {
			_, err := authority.IssueCertificate(Identity{Role: RoleClient, Name: name}, nil, time.Hour)
			return err
		}
		require.NoError(t, issueCertificate(names[0]))
		sharedPath := filepath.Join(directory, "client-api-key.pem")
		expected := requireFileContent(t, sharedPath)

		require.ErrorContains(t, issueCertificate(names[1]), sharedPath)
		require.Equal(t, expected, requireFileContent(t, sharedPath))
		require.NoError(t, issueCertificate(names[0]), "renewal")
	}
}

func TestAuthorityKeyOutlastsAMissingCertificate(t *testing.T) {
	directory := t.TempDir()
	authority, err := OpenAuthority(directory)
	require.NoError(t, err)
	files := authority.getFiles(authorityName)
	expected := requireFileContent(t, files.KeyFile)
	require.NoError(t, os.Remove(files.CertificateFile))

	_, err = OpenAuthority(directory)
	require.ErrorContains(t, err, files.CertificateFile+" is missing")
	require.Equal(t, expected, requireFileContent(t, files.KeyFile))
}
