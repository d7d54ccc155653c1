package rpc

import (
	"strconv"
	"strings"

	"google.golang.org/grpc/status"
)

// DescribeError returns the message of a gRPC error without its code, and without
// the layers that gRPC wraps around a failure to connect.
func DescribeError(err error) string {
	message := status.Convert(err).Message()
	if cause, err := strconv.Unquote(strings.TrimPrefix(message, "connection error: desc = ")); err == nil {
		return strings.TrimPrefix(strings.TrimPrefix(cause, "transport: "), "Error while dialing: ")
	}
	return message
}
