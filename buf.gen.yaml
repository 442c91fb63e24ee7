version: v2
plugins:
  - local: protoc-gen-go
    out: api
    opt: paths=source_relative
  - local: protoc-gen-connect-go
    out: api
    opt: [paths=source_relative, simple]
  # Encoders and decoders without reflection, for the messages of a flow stream (journal/flow-api.md).
  - local: protoc-gen-go-vtproto
    out: api
    opt: [paths=source_relative, features=marshal+unmarshal+size]
    types: [pathmesh.v1.StreamFlowsRequest, pathmesh.v1.StreamFlowsResponse]
