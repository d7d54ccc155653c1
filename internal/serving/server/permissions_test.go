package server_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

const grants = `
grants = [
  {client = "reader", read = ["team/"]},
  {client = "writer", write = ["team/"]},
  {client = "owner", read = ["team/"], write = ["team/"]},
]`

// access is what a call needs, or what an identity has, on some keys.
type access int

const (
	read access = 1 << iota
	write
)

// identities lists the access of each caller to the keys under "team/", and to all others.
var identities = map[auth.Identity]struct{ team, other access }{
	{Role: auth.RoleClient, Name: "stranger"}:    {},
	{Role: auth.RoleClient, Name: "reader"}:      {read, 0},
	{Role: auth.RoleClient, Name: "writer"}:      {write, 0},
	{Role: auth.RoleClient, Name: "owner"}:       {read | write, 0},
	{Role: auth.RoleReplica, Name: "owner"}:      {read, read},
	{Role: auth.RoleVoter, Name: "voter"}:        {read | write, read | write},
	{Role: auth.RoleAdministrator, Name: "root"}: {read | write, read | write},
}

// errDenied is what a call returns for its API's own form of a denial.
var errDenied = status.Error(codes.PermissionDenied, "denied")

func isDenied(err error) bool {
	return status.Code(err) == codes.PermissionDenied || errors.Is(err, rpctypes.ErrPermissionDenied)
}

type securedNode struct {
	*testnode.Instance
	authority *testtls.Authority
}

func startSecuredNode(t *testing.T) *securedNode {
	authority := testtls.NewAuthority(t.TempDir(), grants)
	return &securedNode{testnode.Start(t, testnode.Options{Authority: authority, HasArchive: true}), authority}
}

func (n *securedNode) newClientConfig(identity auth.Identity) *tls.Config {
	return n.authority.NewClientConfig(identity.Role, identity.Name)
}

// call uses key as a key or as a prefix.
type call struct {
	needs access
	send  func(key []byte) error
}

func keepError[Response any](_ Response, err error) error { return err }

func TestEveryAPIEnforcesPrefixPermissions(t *testing.T) {
	node := startSecuredNode(t)
	for identity, has := range identities {
		t.Run(identity.String(), func(t *testing.T) {
			tlsConfig, ctx := node.newClientConfig(identity), testnode.NewContext(t)
			connection := node.Connect(t, tlsConfig)
			calls := listNativeCalls(ctx, api.NewTidemarkClient(connection))
			maps.Copy(calls, listEtcdCalls(ctx, pb.NewKVClient(connection), pb.NewWatchClient(connection)))
			maps.Copy(calls, listHTTPCalls(ctx, node.URL, tlsConfig))
			for _, name := range slices.Sorted(maps.Keys(calls)) {
				// The prefix "team" is wider than the grant.
				for key, granted := range map[string]access{"team/key": has.team, "team": has.other, "secret": has.other} {
					cursor := node.Put(t, key, "value")
					err := calls[name].send([]byte(key))
					if granted&calls[name].needs == calls[name].needs {
						require.NoError(t, err, "%s of %q", name, key)
					} else {
						require.True(t, isDenied(err), "%s of %q returned %v", name, key, err)
						require.Equal(t, cursor, node.Store.GetHead().Cursor, "%s of %q was denied but changed data", name, key)
					}
				}
			}
			_, hashError := pb.NewMaintenanceClient(connection).HashKV(ctx, &pb.HashKVRequest{})
			require.Equal(t, has.other&read == 0, isDenied(hashError))
			_, compactError := pb.NewKVClient(connection).Compact(ctx, &pb.CompactionRequest{Revision: 1})
			require.Equal(t, has.other&write == 0, isDenied(compactError))
		})
	}
}

func convertWriteResponse(response *api.WriteResponse, err error) error {
	switch response.GetCode() {
	case api.WriteCode_WRITE_CODE_PERMISSION_DENIED:
		return errDenied
	case api.WriteCode_WRITE_CODE_UNSPECIFIED, api.WriteCode_WRITE_CODE_CONDITION_FAILED:
		return err
	default:
		return errors.New(response.Reason)
	}
}

func listNativeCalls(ctx context.Context, client api.TidemarkClient) map[string]call {
	return map[string]call{
		"Get": {read, func(key []byte) error { return keepError(client.Get(ctx, &api.GetRequest{Key: key})) }},
		"MultiGet": {read, func(key []byte) error {
			return keepError(client.MultiGet(ctx, &api.MultiGetRequest{Keys: [][]byte{key}}))
		}},
		"List": {read, func(key []byte) error {
			return keepError(client.List(ctx, &api.ListRequest{Prefix: key, KeysOnly: true}))
		}},
		"ListHistory": {read, func(key []byte) error {
			return keepError(client.ListHistory(ctx, &api.ListHistoryRequest{Key: key, Prefix: true, ThroughCursor: 2}))
		}},
		"ListRevertChanges": {read, func(key []byte) error {
			return keepError(client.ListRevertChanges(ctx, &api.ListRevertChangesRequest{Prefix: key, ToCursor: 1}))
		}},
		"ListSchemas": {read, func(key []byte) error {
			return keepError(client.ListSchemas(ctx, &api.ListSchemasRequest{Prefix: key}))
		}},
		"PlanRevert": {read, func(key []byte) error {
			return keepError(client.PlanRevert(ctx, &api.PlanRevertRequest{Prefix: key, ToCursor: 1}))
		}},
		"Transact on an unchanged prefix": {read, func(key []byte) error {
			return convertWriteResponse(client.Transact(ctx, &api.TransactRequest{Conditions: []*api.Condition{{Unchanged: &api.PrefixState{Prefix: key}}}}))
		}},
		"Put": {write, func(key []byte) error { return convertWriteResponse(client.Put(ctx, &api.PutRequest{Key: key})) }},
		"DeletePrefix": {write, func(key []byte) error {
			return convertWriteResponse(client.DeletePrefix(ctx, &api.DeletePrefixRequest{Prefix: key}))
		}},
		"conditional Delete": {read | write, func(key []byte) error {
			return convertWriteResponse(client.Delete(ctx, &api.DeleteRequest{Key: key, IfVersion: new(uint64)}))
		}},
		"Watch": {read, func(key []byte) error {
			stream, err := client.Watch(ctx, &api.WatchRequest{Prefix: key})
			if err != nil {
				return err
			}
			return keepError(stream.Recv())
		}},
		"StreamGets": {read, func(key []byte) error {
			stream, err := client.StreamGets(ctx)
			if err != nil {
				return err
			}
			sendError := stream.Send(&api.GetBatch{Keys: key, KeySizes: []uint32{uint32(len(key))}})
			result, err := stream.Recv()
			if result.GetFailed() && len(result.Values) == 0 {
				return errDenied
			}
			return cmp.Or(sendError, err)
		}},
		"StreamWrites": {write, func(key []byte) error {
			stream, err := client.StreamWrites(ctx)
			if err != nil {
				return err
			}
			operations := []*api.Operation{{Type: api.OperationType_OPERATION_TYPE_PUT, Key: key}}
			err = stream.Send(&api.WriteBatch{Writes: []*api.TransactRequest{{Operations: operations}}})
			for err == nil {
				var response *api.WriteResultBatch
				if response, err = stream.Recv(); len(response.GetResults()) > 0 {
					return convertWriteResponse(response.Results[0], nil)
				}
			}
			return err
		}},
	}
}

func listEtcdCalls(ctx context.Context, kvClient pb.KVClient, watchClient pb.WatchClient) map[string]call {
	client := clientv3.NewKVFromKVClient(kvClient, nil)
	newCall := func(needs access, newOperation func(key string) clientv3.Op) call {
		return call{needs, func(key []byte) error { return keepError(client.Do(ctx, newOperation(string(key)))) }}
	}
	// The else branch of a transaction without conditions never runs, but is checked.
	hideInElse := func(key string, operation clientv3.Op) clientv3.Op {
		nested := clientv3.OpTxn(nil, nil, []clientv3.Op{operation})
		return clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete(key), nested}, nil)
	}
	newCompare := func(key string) []clientv3.Cmp {
		return []clientv3.Cmp{clientv3.Compare(clientv3.Value(key), "=", "value")}
	}
	return map[string]call{
		"etcd Range":       newCall(read, func(key string) clientv3.Op { return clientv3.OpGet(key, clientv3.WithPrefix()) }),
		"etcd count":       newCall(read, func(key string) clientv3.Op { return clientv3.OpGet(key, clientv3.WithCountOnly()) }),
		"etcd Put":         newCall(write, func(key string) clientv3.Op { return clientv3.OpPut(key, "") }),
		"etcd DeleteRange": newCall(write, func(key string) clientv3.Op { return clientv3.OpDelete(key, clientv3.WithPrefix()) }),
		"etcd put prev_kv": newCall(read|write, func(key string) clientv3.Op { return clientv3.OpPut(key, "", clientv3.WithPrevKV()) }),
		"etcd del prev_kv": newCall(read|write, func(key string) clientv3.Op { return clientv3.OpDelete(key, clientv3.WithPrevKV()) }),
		"etcd compare":     newCall(read, func(key string) clientv3.Op { return clientv3.OpTxn(newCompare(key), nil, nil) }),
		"etcd nested get":  newCall(read|write, func(key string) clientv3.Op { return hideInElse(key, clientv3.OpGet(key)) }),
		"etcd nested compare": newCall(read|write, func(key string) clientv3.Op {
			return hideInElse(key, clientv3.OpTxn(newCompare(key), nil, nil))
		}),
		"etcd read-only get": newCall(read, func(key string) clientv3.Op {
			return clientv3.OpTxn(nil, nil, []clientv3.Op{clientv3.OpGet(key)})
		}),
		"etcd read-only compare": newCall(read, func(key string) clientv3.Op {
			return clientv3.OpTxn(nil, nil, []clientv3.Op{clientv3.OpTxn(newCompare(key), nil, nil)})
		}),
		"etcd Watch": {read, func(key []byte) error {
			stream, err := watchClient.Watch(ctx)
			if err != nil {
				return err
			}
			create := &pb.WatchCreateRequest{Key: key, RangeEnd: []byte(clientv3.GetPrefixRangeEnd(string(key)))}
			sendError := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
			response, err := stream.Recv()
			if response.GetCancelReason() == rpctypes.ErrGRPCPermissionDenied.Error() {
				return errDenied
			}
			return cmp.Or(sendError, err)
		}},
	}
}

func listHTTPCalls(ctx context.Context, url string, tlsConfig *tls.Config) map[string]call {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	newCall := func(needs access, method, path, body string) call {
		return call{needs, func(key []byte) error {
			insertKey := strings.NewReplacer("KEY", string(key)).Replace
			request, err := http.NewRequestWithContext(ctx, method, url+insertKey(path), strings.NewReader(insertKey(body)))
			if err != nil {
				return err
			}
			request.Header.Set("Content-Type", "application/json")
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			switch response.StatusCode {
			case http.StatusOK:
				return nil
			case http.StatusForbidden:
				return errDenied
			default:
				return fmt.Errorf("status is %s", response.Status)
			}
		}}
	}
	return map[string]call{
		"HTTP get":           newCall(read, http.MethodGet, "/v1/get?key=KEY", ""),
		"HTTP list":          newCall(read, http.MethodGet, "/v1/list?prefix=KEY", ""),
		"HTTP watch":         newCall(read, http.MethodGet, "/v1/watch?prefix=KEY", ""),
		"HTTP put":           newCall(write, http.MethodPost, "/v1/put", `{"key": "KEY"}`),
		"HTTP delete-prefix": newCall(write, http.MethodPost, "/v1/delete-prefix", `{"prefix": "KEY"}`),
		"HTTP condition":     newCall(read, http.MethodPost, "/v1/transact", `{"conditions": [{"key": "KEY-absent"}]}`),
	}
}

func TestHTTPCallerWithoutACertificateIsDenied(t *testing.T) {
	node := startSecuredNode(t)
	tlsConfig := node.newClientConfig(auth.Identity{Role: auth.RoleAdministrator, Name: "root"})
	tlsConfig.GetClientCertificate = nil
	for name, call := range listHTTPCalls(testnode.NewContext(t), node.URL, tlsConfig) {
		require.Equal(t, errDenied, call.send([]byte("team/key")), name)
	}
}

func TestWithdrawnPermissionEndsARunningWatch(t *testing.T) {
	node := startSecuredNode(t)
	connection := node.Connect(t, node.newClientConfig(auth.Identity{Role: auth.RoleClient, Name: "reader"}))
	stream, err := api.NewTidemarkClient(connection).Watch(testnode.NewContext(t), &api.WatchRequest{Prefix: []byte("team/")})
	require.NoError(t, err)
	response, err := stream.Recv()
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(node.authority.GetPermissionsFile(), nil, 0o600))
	require.NoError(t, node.Permissions.ReloadFile())
	node.Put(t, "team/key", "written after the withdrawal")
	for ; err == nil; response, err = stream.Recv() {
		require.Empty(t, response.Events)
	}
	require.Equal(t, codes.PermissionDenied, status.Code(err))
}
