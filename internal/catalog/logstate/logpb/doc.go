// Package logpb has those of package logstate's records that use protobuf.
package logpb

//go:generate sh -c "go build -o .protoc-gen-go google.golang.org/protobuf/cmd/protoc-gen-go && protoc --plugin=protoc-gen-go=.protoc-gen-go --go_out=paths=source_relative:. log.proto; rm .protoc-gen-go"
