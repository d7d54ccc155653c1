package httpapi

import (
	"fmt"
	"mime"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/dosmark/tidemark/internal/serving/etcd"
)

// RejectBrowserRequests keeps web pages from using a node that the browser of
// their visitor can reach. hostNames are the DNS names of the node.
//
// A page cannot write: a browser adds Origin to every POST, and sends JSON to
// another origin only after a CORS preflight, which is never granted. A page
// cannot read by rebinding its own DNS name to the node's address, because that
// name remains in Host. With TLS, certificate verification prevents rebinding.
func RejectBrowserRequests(next http.Handler, hostNames ...string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
		mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
		switch {
		case request.TLS == nil && !isNodeHost(request.Host, hostNames):
			message := fmt.Sprintf("Host %q is not an IP address, localhost or a name of this node", request.Host)
			http.Error(writer, message, http.StatusForbidden)
		case !isRead && request.Header.Get("Origin") != "":
			http.Error(writer, "the request has an Origin header, and web pages may not write", http.StatusForbidden)
		case !isRead && mediaType != jsonMediaType && !strings.HasPrefix(request.URL.Path, etcd.GatewayPathPrefix): // etcd's clients send any type.
			message := fmt.Sprintf("Content-Type is %q, expected %q", mediaType, jsonMediaType)
			http.Error(writer, message, http.StatusUnsupportedMediaType)
		default:
			writer.Header().Set("X-Content-Type-Options", "nosniff")
			writer.Header().Set("Cache-Control", "no-store") // A browser or a proxy would otherwise answer with a revoked rule.
			next.ServeHTTP(writer, request)
		}
	})
}

func isNodeHost(hostAndPort string, hostNames []string) bool {
	host := (&url.URL{Host: hostAndPort}).Hostname()
	if _, err := netip.ParseAddr(host); err == nil {
		return true
	}
	isHost := func(name string) bool { return strings.EqualFold(name, host) }
	return isHost("localhost") || slices.ContainsFunc(hostNames, isHost)
}
