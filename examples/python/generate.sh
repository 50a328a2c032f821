#!/usr/bin/env bash
# Generates the gRPC client. It needs protoc and grpc_python_plugin.
set -euo pipefail
cd "$(dirname "$0")"
mkdir -p generated
protoc -I ../../proto --plugin="protoc-gen-grpc_python=$(command -v grpc_python_plugin)" \
  --python_out=generated --grpc_python_out=generated onelog/v1/kv.proto
