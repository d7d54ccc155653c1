package driver

import (
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/prometheus/procfs"

	"github.com/dosmark/tidemark/internal/testing/netfault"
)

// serveProxy forwards connections to target, with the delay between its region and the region of
// the server that connected, until the proxy's listener is closed.
func (g *peerGroup) serveProxy(target *peerServer) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for {
		source, err := target.proxy.Accept()
		if err != nil {
			return
		}
		go func() {
			region, err := g.findSourceRegion(source)
			if err != nil { // The source has closed the connection, or will dial again.
				_ = source.Close()
				return
			}
			netfault.NewLink(g.options.Topology.GetDelay(region, target.Region)).ForwardConnection(ctx, source, target.clusterAddress)
		}()
	}
}

// findSourceRegion returns the region of the process that holds the other end of connection.
// A server advertises one address to all others, so the address dialed does not identify the source.
func (g *peerGroup) findSourceRegion(connection net.Conn) (string, error) {
	socket, err := findRemoteSocket(connection)
	if err != nil {
		return "", err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, server := range g.servers {
		if process, err := procfs.NewProc(server.PID); err == nil {
			if targets, _ := process.FileDescriptorTargets(); slices.Contains(targets, socket) {
				return server.Region, nil
			}
		}
	}
	return "", fmt.Errorf("no server holds %s", socket)
}

// findRemoteSocket returns the name under which /proc lists the other end of a loopback connection.
func findRemoteSocket(connection net.Conn) (string, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return "", err
	}
	sockets, err := proc.NetTCP() //nolint:staticcheck // Netlink is faster, but this runs once for each connection.
	if err != nil {
		return "", err
	}
	sourcePort, targetPort := connection.RemoteAddr().(*net.TCPAddr).Port, connection.LocalAddr().(*net.TCPAddr).Port
	for _, socket := range sockets {
		if int(socket.LocalPort) == sourcePort && int(socket.RemPort) == targetPort {
			return fmt.Sprintf("socket:[%d]", socket.Inode), nil
		}
	}
	return "", fmt.Errorf("no socket has source port %d", sourcePort)
}
