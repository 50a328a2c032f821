version: v2
inputs:
  - directory: ../../proto
    paths:
      - ../../proto/onelog/v1
plugins:
  - local: protoc-gen-es
    out: generated
    opt: target=js+dts,import_extension=js
