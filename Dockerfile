FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /image/onelog ./cmd/onelog && mkdir -p /image/var/lib/onelog /image/tmp

FROM scratch
COPY --from=build --chown=65532:65532 /image/ /
# The public CAs, for backups to an S3 server over HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
USER 65532:65532
EXPOSE 7401 7402 7403
ENTRYPOINT ["/onelog"]
