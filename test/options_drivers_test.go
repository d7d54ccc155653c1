package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/embed"
	"github.com/dosmark/tidemark/internal/transport"
)

// optionsKey is the only key that an optionDriver reads or writes.
const optionsKey = "options"

// callOptions holds every option in the native API's terms.
type callOptions struct {
	read           *api.ReadOptions
	write          *api.WriteOptions
	requiresLeader bool
}

// optionDriver sends options through one API. write returns an error unless the write is saved and, if it waits for the fleet, confirmed.
type optionDriver struct {
	read  func(context.Context, callOptions) (version uint64, err error)
	write func(context.Context, callOptions) (writeReceipt, error)
}

type writeReceipt struct {
	cursor         uint64
	confirmedCount int
}

// The names of the APIs.
const (
	nativeAPI   = "native gRPC"
	goClientAPI = "Go client"
	httpAPI     = "HTTP"
	etcdAPI     = "etcd gRPC"
	gatewayAPI  = "etcd gateway"
	embeddedAPI = "embedded"
)

func connectOptionDrivers(t *testing.T, replica *embed.Replica, httpAddress string) map[string]optionDriver {
	address := replica.GetAddress()
	connection, err := transport.Network{Dialer: new(net.Dialer)}.Connect(address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return map[string]optionDriver{
		nativeAPI:   newNativeDriver(api.NewTidemarkClient(connection)),
		goClientAPI: newGoClientDriver(address),
		httpAPI:     newHTTPDriver("http://" + httpAddress),
		etcdAPI:     newEtcdDriver(newGRPCInvoker(connection)),
		gatewayAPI:  newEtcdDriver(newGatewayInvoker("http://" + address)),
		embeddedAPI: newEmbeddedDriver(replica),
	}
}

func newNativeDriver(native api.TidemarkClient) optionDriver {
	return optionDriver{
		read: func(ctx context.Context, options callOptions) (uint64, error) {
			response, err := native.Get(ctx, &api.GetRequest{Key: []byte(optionsKey), Options: options.read})
			return response.GetRecord().GetVersion(), err
		},
		write: func(ctx context.Context, options callOptions) (writeReceipt, error) {
			response, err := native.Put(ctx, &api.PutRequest{Key: []byte(optionsKey), Options: options.write})
			if err == nil && (response.Outcome != api.Outcome_OUTCOME_SAVED || response.Fleet != nil && !response.Fleet.Confirmed) {
				err = errors.New(response.String())
			}
			return writeReceipt{response.GetCursor(), int(response.GetFleet().GetConfirmedCount())}, err
		},
	}
}

func newGoClientDriver(address string) optionDriver {
	return optionDriver{
		read: func(ctx context.Context, options callOptions) (uint64, error) {
			c, err := client.New(client.Options{Endpoints: []string{address}, ClusterID: options.read.GetClusterId()})
			if err != nil {
				return 0, err
			}
			defer c.Close()
			result, err := c.Get(ctx, optionsKey, client.WithOptions(convertReadOptions(options.read)))
			return result.Version, err
		},
		write: func(ctx context.Context, options callOptions) (writeReceipt, error) {
			c, err := client.New(client.Options{
				Endpoints: []string{address}, ClusterID: options.write.GetClusterId(), AcceptExpired: options.write.GetWaitFleet().GetAcceptExpired(),
			})
			if err != nil {
				return writeReceipt{}, err
			}
			defer c.Close()
			transaction := client.Transaction{
				Operations: []client.Operation{client.NewPut(optionsKey, nil)},
				RequestID:  options.write.GetRequestId(), RetryAfterCursor: options.write.GetRetryAfterCursor(),
			}
			if fleet := options.write.GetWaitFleet(); fleet != nil {
				confirmation, err := c.TransactAndWaitFleet(ctx, transaction, fleet.Regions...)
				return writeReceipt{confirmation.Cursor, confirmation.ConfirmedCount}, err
			}
			cursor, err := c.Transact(ctx, transaction)
			return writeReceipt{cursor: cursor}, err
		},
	}
}

func convertReadOptions(options *api.ReadOptions) client.ReadOptions {
	return client.ReadOptions{
		MinCursor: options.GetMinCursor(), ExactCursor: options.GetAtCursor(), Linearizable: options.GetLinearizable(),
		MaxStaleness: time.Duration(options.GetMaxStalenessMs()) * time.Millisecond,
	}
}

func newEmbeddedDriver(replica *embed.Replica) optionDriver {
	return optionDriver{read: func(ctx context.Context, options callOptions) (version uint64, _ error) {
		_, err := replica.Read(ctx, convertReadOptions(options.read), func(view embed.View) error {
			record, err := view.Get(optionsKey, nil)
			version = record.Version
			return err
		})
		return version, err
	}}
}

// exchangeJSON returns an error with the body of any response but 200. It sends the deadline of ctx, as gRPC does.
func exchangeJSON(ctx context.Context, method, url string, headers metadata.MD, body []byte) ([]byte, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	deadline, _ := ctx.Deadline()
	request.Header.Set("Grpc-Timeout", fmt.Sprint(time.Until(deadline).Milliseconds(), "m"))
	request.Header.Set("Content-Type", "application/json")
	for key, values := range headers {
		request.Header.Set("Grpc-Metadata-"+key, values[0])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, data)
	}
	return data, response.Header, err
}

func newHTTPDriver(baseURL string) optionDriver {
	return optionDriver{
		read: func(ctx context.Context, options callOptions) (uint64, error) {
			query := url.Values{"key": {optionsKey}}
			for field, value := range options.read.ProtoReflect().Range {
				query.Set(string(field.Name()), value.String())
			}
			data, _, err := exchangeJSON(ctx, http.MethodGet, baseURL+"/v1/get?"+query.Encode(), nil, nil)
			if err != nil {
				return 0, err
			}
			var response struct{ Record struct{ Version uint64 } }
			err = json.Unmarshal(data, &response)
			return response.Record.Version, err
		},
		write: func(ctx context.Context, options callOptions) (writeReceipt, error) {
			body, err := json.Marshal(map[string]any{"key": optionsKey, "options": options.write})
			if err != nil {
				return writeReceipt{}, err
			}
			data, _, err := exchangeJSON(ctx, http.MethodPost, baseURL+"/v1/put", nil, body)
			if err != nil {
				return writeReceipt{}, err
			}
			var response struct {
				Cursor uint64
				Fleet  fleetOutput
			}
			err = json.Unmarshal(data, &response)
			return writeReceipt{response.Cursor, response.Fleet.ConfirmedCount}, err
		},
	}
}

// etcdInvoker calls a method of etcd's KV service, and returns the response's fleet-confirmed-count.
type etcdInvoker func(ctx context.Context, method string, headers metadata.MD, request, response proto.Message) (string, error)

func newGRPCInvoker(connection *grpc.ClientConn) etcdInvoker {
	return func(ctx context.Context, method string, headers metadata.MD, request, response proto.Message) (string, error) {
		var header metadata.MD
		err := connection.Invoke(metadata.NewOutgoingContext(ctx, headers), "/etcdserverpb.KV/"+method, request, response, grpc.Header(&header))
		return strings.Join(header["fleet-confirmed-count"], ""), err
	}
}

func newGatewayInvoker(baseURL string) etcdInvoker {
	return func(ctx context.Context, method string, headers metadata.MD, request, response proto.Message) (string, error) {
		body, err := protojson.Marshal(request)
		if err != nil {
			return "", err
		}
		data, header, err := exchangeJSON(ctx, http.MethodPost, baseURL+"/v3/kv/"+strings.ToLower(method), headers, body)
		if err != nil {
			return "", err
		}
		return header.Get("Grpc-Metadata-Fleet-Confirmed-Count"), protojson.Unmarshal(data, response)
	}
}

func newEtcdDriver(invoke etcdInvoker) optionDriver {
	return optionDriver{
		read: func(ctx context.Context, options callOptions) (uint64, error) {
			request := &pb.RangeRequest{Key: []byte(optionsKey), Revision: int64(options.read.GetAtCursor()), Serializable: !options.read.GetLinearizable()}
			response := new(pb.RangeResponse)
			if _, err := invoke(ctx, "Range", convertToMetadata(options), request, response); err != nil {
				return 0, err
			}
			return uint64(response.Kvs[0].ModRevision), nil
		},
		write: func(ctx context.Context, options callOptions) (writeReceipt, error) {
			response := new(pb.PutResponse)
			countText, err := invoke(ctx, "Put", convertToMetadata(options), &pb.PutRequest{Key: []byte(optionsKey)}, response)
			confirmedCount, _ := strconv.Atoi(countText) // Without the header it is 0.
			return writeReceipt{uint64(response.GetHeader().GetRevision()), confirmedCount}, err
		},
	}
}

func convertToMetadata(options callOptions) metadata.MD {
	headers := metadata.MD{}
	if cursor := options.read.GetMinCursor(); cursor != 0 {
		headers.Set("min-cursor", fmt.Sprint(cursor))
	}
	if options.requiresLeader {
		headers.Set("hasleader", "true")
	}
	if fleet := options.write.GetWaitFleet(); len(fleet.GetRegions()) > 0 {
		headers.Set("wait-fleet-regions", strings.Join(fleet.Regions, ","))
	} else if fleet != nil {
		headers.Set("wait-fleet", "true")
	}
	if options.write.GetWaitFleet().GetAcceptExpired() {
		headers.Set("wait-fleet-accept-expired", "true")
	}
	return headers
}
