// Package filespb holds the messages by which a member copies the files of another's table.
package filespb

//go:generate sh -c "go build -o .protoc-gen-go google.golang.org/protobuf/cmd/protoc-gen-go && protoc --plugin=protoc-gen-go=.protoc-gen-go --go_out=paths=source_relative:. files.proto; rm .protoc-gen-go"
