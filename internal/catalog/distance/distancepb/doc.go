// Package distancepb has the message with which members measure their distances.
package distancepb

//go:generate sh -c "go build -o .protoc-gen-go google.golang.org/protobuf/cmd/protoc-gen-go && protoc --plugin=protoc-gen-go=.protoc-gen-go --go_out=paths=source_relative:. distance.proto; rm .protoc-gen-go"
