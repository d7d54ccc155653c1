package config

import (
	"fmt"
	"net"
	"strconv"
	"strings"
)

// validateDialAddress returns an error unless another machine could dial address.
func validateDialAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	if host == "" || net.ParseIP(host).IsUnspecified() || strings.ContainsAny(host, " \t/") {
		return fmt.Errorf("address %q has no host that other nodes can dial", address)
	}
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 {
		return fmt.Errorf("address %q has the port %q, expected 1 to 65535", address, port)
	}
	return nil
}
