package faults

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
)

// ControlPath is the prefix of the control endpoint on a node's HTTP listener.
const ControlPath = "/faults/"

// Command is a request to the control endpoint: PUT ControlPath + Command.
type Command string

// The commands of the control endpoint.
const (
	// CommandReload applies the current content of the plan file.
	CommandReload Command = "reload"
	// CommandHeal is CommandReload, and also cancels CommandFailSync.
	CommandHeal Command = "heal"
	// CommandFailSync fails the next sync that carries a client's write.
	CommandFailSync Command = "fail-sync"
	// CommandCutPower drops unsynced data and blocks all later file access. The
	// caller then kills the process.
	CommandCutPower Command = "cut-power"
)

// SendCommand returns once the node at httpAddress has executed command. tlsConfig is nil for plaintext.
func SendCommand(ctx context.Context, httpAddress string, tlsConfig *tls.Config, command Command) error {
	scheme := "http://"
	if tlsConfig != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, scheme+httpAddress+ControlPath+string(command), nil)
	if err != nil {
		return err
	}
	request.Close = true
	request.Header.Set("Content-Type", "application/json")
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	message, _ := io.ReadAll(response.Body)
	return fmt.Errorf("fault command %s: %s: %s", command, response.Status, bytes.TrimSpace(message))
}
