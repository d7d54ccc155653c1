# From the repository root: docker build -f deploy/Dockerfile -t tidemark .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /tidemark ./cmd/tidemark && mkdir /data

FROM scratch
COPY --from=build /tidemark /usr/local/bin/tidemark
# The backup verifies an S3 store with these.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /data /var/lib/tidemark
USER 65532:65532
VOLUME /var/lib/tidemark
EXPOSE 7460 7460/udp 7461
ENTRYPOINT ["/usr/local/bin/tidemark"]
