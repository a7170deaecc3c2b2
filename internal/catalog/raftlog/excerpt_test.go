package raftlog

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

func TestAnExcerptSkipsPagesAndIsNoBackup(t *testing.T) {
	keys, prefixes := []string{"a1", "a2", "b1", "b2", "c1", "c2", "c3", "d1", "e1", "e2"}, [][]byte{[]byte("d"), []byte("b")}
	var asked []string
	rows, err := FetchExcerpt(prefixes, func(first []byte) (pairs, next []byte, err error) {
		asked = append(asked, string(first))
		i, _ := slices.BinarySearch(keys, string(first))
		return codec.AppendBytes(codec.AppendBytes(nil, keys[i]), "v"), []byte(keys[i+1]), nil
	})
	want := table.Rows{"b1": []byte("v"), "b2": []byte("v"), "d1": []byte("v")}
	if err != nil || !reflect.DeepEqual(rows, want) || !slices.Equal(asked, []string{"", "b", "b2", "d"}) {
		t.Fatalf("got %q, %v, from the pages at %q", rows, err, asked)
	}

	var file bytes.Buffer
	if err := WriteExcerpt(&file, rows); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadExcerpt(bytes.NewReader(file.Bytes()), prefixes); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read back %q, %v", got, err)
	}
	if _, err := ReadExcerpt(bytes.NewReader(file.Bytes()[:file.Len()-1]), prefixes); !errors.Is(err, errBadBackup) {
		t.Errorf("a file that is cut short gave %v", err)
	}
	if err := Restore(vfs.NewMem(), "catalog", &file, func(table.Writer) error { return nil }); err == nil {
		t.Error("a catalog was restored from an excerpt")
	}
}
