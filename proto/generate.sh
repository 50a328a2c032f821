#!/usr/bin/env bash
# Regenerates the Go code in this directory with pinned generators.
set -euo pipefail
cd "$(dirname "$0")"
GOBIN="$(go env GOCACHE)/onelog-generators"
export GOBIN
go install github.com/bufbuild/buf/cmd/buf@v1.75.0
go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
go install github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0
PATH="$GOBIN:$PATH" buf generate
