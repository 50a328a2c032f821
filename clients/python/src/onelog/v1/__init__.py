"""The protobuf messages, which the build generates."""
