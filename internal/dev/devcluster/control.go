package devcluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"time"
)

type addReplicasRequest struct {
	Region string `json:"region"`
	Count  int    `json:"count"`
}

// startControlServer lets other processes call the cluster through its Manifest.
func (c *Cluster) startControlServer() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	// Only users who can read the manifest know the path.
	secretPath := "/" + rand.Text()
	mux := http.NewServeMux()
	mux.Handle("POST "+secretPath+"/fault", newControlHandler(c.Inject))
	mux.Handle("POST "+secretPath+"/add-replicas", newControlHandler(func(_ context.Context, request addReplicasRequest) ([]NodeSpec, error) {
		return c.AddReplicas(request.Region, request.Count)
	}))
	mux.Handle("POST "+secretPath+"/remove-replicas", newControlHandler(func(_ context.Context, names []string) ([]NodeSpec, error) {
		return nil, c.removeReplicas(names, (*Process).terminateAndWait) // They then leave the roster.
	}))
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go server.Serve(listener) //nolint:errcheck // It returns when Stop closes the server.
	c.resources = append(c.resources, server)
	c.controlURL = "http://" + listener.Addr().String() + secretPath
	return nil
}

func newControlHandler[Request any](execute func(context.Context, Request) ([]NodeSpec, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		var nodes []NodeSpec
		err := json.NewDecoder(httpRequest.Body).Decode(&request)
		if err == nil {
			nodes, err = execute(httpRequest.Context(), request)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
			return
		}
		_ = json.NewEncoder(writer).Encode(nodes) // It fails only if the caller has gone.
	}
}

// Inject calls Cluster.Inject in the process that runs the cluster.
func (m Manifest) Inject(ctx context.Context, fault Fault) ([]NodeSpec, error) {
	return m.callCluster(ctx, "/fault", fault)
}

// AddReplicas calls Cluster.AddReplicas in the process that runs the cluster.
func (m Manifest) AddReplicas(ctx context.Context, region string, count int) ([]NodeSpec, error) {
	return m.callCluster(ctx, "/add-replicas", addReplicasRequest{Region: region, Count: count})
}

// RemoveReplicas is Cluster.RemoveReplicas with a graceful stop.
func (m Manifest) RemoveReplicas(ctx context.Context, names ...string) error {
	_, err := m.callCluster(ctx, "/remove-replicas", names)
	return err
}

func (m Manifest) callCluster(ctx context.Context, path string, request any) ([]NodeSpec, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, m.ControlURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(string(bytes.TrimSpace(body)))
	}
	var nodes []NodeSpec
	err = json.Unmarshal(body, &nodes)
	return nodes, err
}
