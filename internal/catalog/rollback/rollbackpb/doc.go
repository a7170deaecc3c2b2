// Package rollbackpb has package rollback's log record.
package rollbackpb

//go:generate sh -c "go build -o .protoc-gen-go google.golang.org/protobuf/cmd/protoc-gen-go && protoc --plugin=protoc-gen-go=.protoc-gen-go --go_out=paths=source_relative:. rollback.proto; rm .protoc-gen-go"
