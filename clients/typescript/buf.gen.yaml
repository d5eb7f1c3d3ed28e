version: v2
clean: true
inputs:
  - proto_file: ../../api/parakv/v1/key_value.proto
  - proto_file: ../../api/parakv/v1/change_feed.proto
  - directory: ../proto
plugins:
  - local: protoc-gen-ts_proto
    out: src/generated
    # Timestamps exceed the 53 bits of a number.
    opt: [outputServices=grpc-js, forceLong=bigint, env=node, esModuleInterop=true]
