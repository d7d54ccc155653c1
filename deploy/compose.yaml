# One voter in a container: docker compose -f deploy/compose.yaml up -d
services:
  voter:
    image: tidemark
    command: [voter, --config, /etc/tidemark/voter.toml]
    network_mode: host
    restart: unless-stopped
    volumes:
      - /etc/tidemark:/etc/tidemark:ro
      - data:/var/lib/tidemark
      # The container's own /dev/shm ends with it, and the voter would then need an admission after each restart.
      - /dev/shm:/dev/shm
volumes:
  data:
