package cli

import (
	"errors"
	"log"
	"os"
	"testing"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func TestMain(m *testing.M) {
	if os.Getenv(programVariable) != "" {
		os.Exit(Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	startCursorDelay = 0 // All restores read one clock.
	testtls.RunWithoutAndWithTLS(func() int {
		files := testtls.Current.GetFiles(auth.RoleAdministrator, "test")
		err := errors.Join(os.Setenv("TIDEMARK_TLS_CA", files.CAFile), os.Setenv("TIDEMARK_TLS_CERT", files.CertificateFile), os.Setenv("TIDEMARK_TLS_KEY", files.KeyFile))
		if err != nil {
			log.Fatal(err)
		}
		return m.Run()
	})
}
