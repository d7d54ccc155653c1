package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func TestEveryPeerMethodHasARole(t *testing.T) {
	var methods []string
	protoregistry.GlobalFiles.RangeFilesByPackage("tidemark.peer.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for methodIndex := range service.Methods().Len() {
				methods = append(methods, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(methodIndex).Name()))
			}
		}
		return true
	})
	require.NotEmpty(t, methods)
	for _, method := range methods {
		require.NotEmpty(t, getMethodRoles(method), method)
	}
}
