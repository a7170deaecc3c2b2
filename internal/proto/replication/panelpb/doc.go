// Package panelpb has the panel's messages and its log record.
package panelpb

//go:generate sh -c "go build -o .protoc-gen-go google.golang.org/protobuf/cmd/protoc-gen-go && protoc --plugin=protoc-gen-go=.protoc-gen-go --go_out=paths=source_relative:. panel.proto; rm .protoc-gen-go"
