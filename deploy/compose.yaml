# One voter in a container: docker compose -f deploy/compose.yaml up -d
# The image's user must be able to read the configuration and the key: chown -R 65532 /etc/tidemark
# Only for a new cluster, first: docker compose -f deploy/compose.yaml run --rm voter init --config /etc/tidemark/voter.toml
services:
  voter:
    image: tidemark
    # No restart policy exempts the exit status of a replaced voter, so that voter must not exit.
    command: [voter, --config, /etc/tidemark/voter.toml, --idle-if-retired]
    network_mode: host
    restart: unless-stopped
    # The default of 10 s is below the 20 s that a shutdown may take.
    stop_grace_period: 30s
    # Without this device, the voter can miss that its virtual machine was reverted to a snapshot. Uncomment it if the host has
    # the device, and let the image's user read it. On any other host the container would not start.
    # devices: ["/dev/vmclock0:/dev/vmclock0:r"]
    volumes:
      - /etc/tidemark:/etc/tidemark:ro
      - data:/var/lib/tidemark
      # The container's own /dev/shm ends with it, and the voter would then need an admission after each restart.
      - /dev/shm:/dev/shm
volumes:
  data:
