version: v2
inputs:
  - directory: ../../proto
    paths:
      - ../../proto/onelog/v1
plugins:
  - local: protoc-gen-ts_proto
    out: src/generated
    opt:
      - comments=false
      - forceLong=bigint
      - importSuffix=.js
      - outputJsonMethods=false
      - outputServices=none
      - removeEnumPrefix=true
      - unrecognizedEnum=false
      - useExactTypes=false
