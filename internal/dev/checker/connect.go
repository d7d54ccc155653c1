package checker

import (
	"io"
	"slices"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/transport"
)

// ConnectEndpoints returns three endpoints for each address: the node itself, named by
// its address, its etcd API, and a Go client that starts there and fails over to the others.
func ConnectEndpoints(network transport.Network, addresses []string) (endpoints []Endpoint, closeAll func(), err error) {
	var connections []io.Closer
	closeAll = func() {
		for _, connection := range connections {
			connection.Close()
		}
	}
	for index, address := range addresses {
		connection, err := network.Connect(address)
		if err != nil {
			closeAll()
			return nil, nil, err
		}
		connections = append(connections, connection)
		preferences := slices.Concat(addresses[index:], addresses[:index])
		goClient, err := client.New(client.Options{Endpoints: preferences, TLS: network.TLS, GetConnections: 1})
		if err != nil {
			closeAll()
			return nil, nil, err
		}
		connections = append(connections, goClient)
		clientEndpoint := newClientEndpoint("client of "+address, goClient)
		clientEndpoint.MirrorOptions = &client.MirrorOptions{Endpoints: preferences, TLS: network.TLS}
		endpoints = append(endpoints, NewNodeEndpoint(address, connection), newEtcdEndpoint("etcd API of "+address, connection), clientEndpoint)
	}
	return endpoints, closeAll, nil
}
