# The static configuration of a Traefik that an agent feeds; see docs/agents-traefik.md.
global:
  checkNewVersion: false
  sendAnonymousUsage: false
entryPoints:
  web:
    address: 127.0.0.1:8000
  traefik:
    address: 127.0.0.1:8080
ping: {}
# The reload command reads the errors of the routers. Without "insecure", no entry point serves the API at a known path.
api:
  dashboard: false
providers:
  # The default delays each change, and so each confirmation, by up to 2 s.
  providersThrottleDuration: 1ms
  file:
    directory: /var/lib/tidemark/files/current
    # A watch stays on one target of the link. The reload command sends SIGHUP instead.
    watch: false
