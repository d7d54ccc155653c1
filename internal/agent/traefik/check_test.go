package traefik

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// K838.
func TestFileThatTraefikWouldSkipIsNamed(t *testing.T) {
	const first = "http: {routers: {admin: {rule: a, service: shop}}, services: {shop: {}}, middlewares: {office: {}}}"
	for _, second := range []struct{ name, content, expected string }{
		{"b.YAML", first + "\n---\n", ""},
		{"b\xff.yml", "", ""},
		{"b.pem", "-----BEGIN CERTIFICATE-----\nAAAA\n", ""},
		{"b.json", `{"users": {"a": {"b": 1}}}`, ""},
		{"b.yml", "http: {routers: {b: {service: noop@internal, middlewares: [office@file, other@docker]}}}", ""},
		{"b.yml", "\ufeffHTTP:\r\n  Routers: {admin: {rule: b}, '7': {}}\r\n", `http.routers.admin differs in "a.yml" and "z/b.yml"`},
		{"b.toml", "[http.middlewares.office.ipAllowList]", "http.middlewares.office differs"},
		{"b.json", `{"http": {"routers": {"b": {}}}}`, `"z/b.json" is a configuration`},
		{"b", "[tcp.routers.b]", `"z/b" is a configuration`},
		{"b.yml", "http: {}\n---\nhttp: {routers: {b: {}}}", "first YAML document"},
		{"b.yml", "{{ if true }}http: {}{{ end }}", "Go template"},
		{"b.yml", "x-common: &common {rule: a}\ntls: {certificates: [{certFile: /elsewhere/a.pem, keyFile: /elsewhere/a.key}]}", ""},
		{"b.yml", "http:\nrouters: {b: {}}", `top-level name "routers"`},
		{"b.yml", "tls: {certificates: [{certFile: '-----BEGIN A', keyFile: '-----BEGIN B'}]}", "invalid certificate"},
		{"b.yml", "tls: {stores: {default: {defaultCertificate: {certFile: DIRECTORY/missing.pem}}}}", "invalid certificate"},
		{"b.yml", "tls: {certificates: [{certFile: relative/a.pem, keyFile: relative/a.key}]}", ""},
		{"b.yml", "tls: {certificates: [{certFile: /elsewhere/a.pem}]}", "both certFile and keyFile"},
		{"b.yml", "tls: {certificates: [{certFile: /elsewhere/a.pem, keyFile: ''}]}", "PEM text or a path"},
		{"b.yml", "tls: {certificates: [{certFile: LS0tLS1CRUdJTiBB, keyFile: LS0tLS1CRUdJTiBC}]}", "PEM text or a path"},
		{"b.yml", "tls: {certificates: [{certFile: /elsewhere/a.pem, keyFile: /dev/null}]}", "not a regular file"},
		{"b.yml", "tls: {certificates: [{stores: [default]}]}", "both certFile and keyFile"}, // K1021.
		{"b.yml", "tls: {certificates: [{certFile: a.pem, keyFile: a.key, stores: [other]}]}", "only the store default"},
		{"b.toml", "[[tls.certificates]]\ncertFile = 'a.pem'\nkeyFile = 'a.key'\nstores = ['other', 'default']", ""},
		{"b.toml", "[[tls.Certificates]]\ncertfile = '-----BEGIN A'\nkeyFile = '/elsewhere/a.key'", "malformed certificate"},
		{"b.yml", "tls: {certificates: [{certFile: /elsewhere/a.pem, keyFile: '-----BEGIN B'}]}", "no private key"},
		{"b.yml", "tls: {certificates: [{certFile: MAMCAQE=, keyFile: a.key}]}", "PEM text or a path"},
		{"b.yml", "tls: {certificates: [{certFile: a.pem, keyFile: a.key, stores: 'other, default'}]}", ""}, // K1064.
		{"b.yml", "tls: {certificates: [{certFile: a.pem, keyFile: a.key, stores: ''}]}", ""},
		{"b.yml", "tls: {certificates: [{certFile: a.pem, keyFile: a.key, stores: ['other,default']}]}", "only the store default"},
		{"b.yml", "tls: {certificates: {}}", ""},
		{"b.yml", "tls: {certificates: ''}", ""},
		{"b.yml", "tls: {certificates: {certFile: a.pem, keyFile: a.key}}", "not a list"},
		{"b.yml", "tls: {stores: {Default: {defaultCertificate: {certFile: a.pem, keyFile: a.key}}}}", "only the store default"},
		{"b.yml", `tls: {certificates: [{certFile: a.pem, keyFile: "-----BEGIN ENCRYPTED PRIVATE KEY-----\nMAMCAQE=\n-----END ENCRYPTED PRIVATE KEY-----"}]}`, "encrypted"},
		{"b.yml", "tcp: {services: {b: {loadBalancer: {servers: [{address: 'db:5432'}, {address: '[::1]:5432'}]}}, c: {weighted: {}}}}", ""},
		{"b.yml", "tcp: {services: {b: {loadBalancer: {servers: [{address: 'db:5432'}, {address: db}]}}}}", "missing port"},
		{"b.toml", "[[udp.services.b.LoadBalancer.servers]]\nAddress = '::1'", "too many colons"},
		{"b.yml", "http: {services: {b: {loadBalancer: {servers: [{url: 'http://shop'}]}}}}", ""},
		{"b.yml", "http: {routers: {1001: {service: shop}}}", "the name 1001 in http.routers"}, // K1381.
		{"b.yml", "tls: {options: {true: {}}}", "the name true in tls.options"},
		{"b.yml", "x-ports: {80: web}\nhttp: {routers: {'1001': {service: 7, middlewares: {}}}, services: {'7': {}}}", ""},
		{"b.toml", "[http.routers.1001]\nservice = 'shop'", ""},
		{"b.yml", "http: {routers: {b: {service: shop, middlewares: {office: }}}}", "mapping in middlewares"},
		{"b.yml", "http: {routers: {b: {service: shop, middlewares: [office: ]}}}", "mapping in middlewares"},
		{"b.yml", "http: {routers: {b: {}}}\nHTTP: {routers: {c: {}}}", `both "HTTP" and "http"`},
		{"b.yml", "http: {routers: {b: {}}, Routers: {c: {}}}", `both "Routers" and "routers"`},
		{"b.yml", "tcp: {services: {b: {loadBalancer: {servers: [{url: 'db:5432'}]}}}}", "invalid server"},
		{"b.yml", "http: {routers: {b: {service: shop, entryPoints: {secure: }}}}", "mapping in entryPoints"}, // K1440.
		{"b.yml", "http: {routers: {b: {service: shop, parentRefs: [admin: ]}}}", "mapping in parentRefs"},
		{"b.yml", "http: {services: {b: {middlewares: {office: }}}}", "mapping in middlewares"},
		{"b.yml", "http: {middlewares: {b: {chain: {middlewares: [office: ]}}}}", "mapping in middlewares"},
		{"b.yml", "http: {routers: {b: {middlewares: [office], Middlewares: [office]}}}", `both "Middlewares" and "middlewares"`},
		{"b.yml", "http: {middlewares: {b: {chain: {middlewares: [office]}}, c: {plugin: {p: {middlewares: {a: b}}}}}}", ""},
		{"b.yml", "http: [", `"z/b.yml" is invalid`},
		{"b.yml", "tcp: {routers: {b: {service: shop}}}", "missing tcp.services.shop"},
		{"b.yml", "http: {routers: {b: {service: shop, middlewares: [office, home]}}}", "missing http.middlewares.home"},
	} {
		directory := t.TempDir()
		t.Chdir(directory)
		require.NoError(t, os.WriteFile("a.yml", []byte(first), 0o600))
		require.NoError(t, os.Mkdir("z", 0o700))
		require.NoError(t, os.WriteFile("z/"+second.name, []byte(strings.ReplaceAll(second.content, "DIRECTORY", directory)), 0o600))
		err := CheckFiles(directory)
		if second.expected == "" {
			require.NoError(t, err, second.content)
		} else {
			require.ErrorContains(t, err, second.expected)
		}
	}
}
