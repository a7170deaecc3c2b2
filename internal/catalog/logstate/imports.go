package logstate

import (
	"slices"
	"strings"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// An Import is the record of that order.
type Import operator.Import

// Encode returns the record.
func (i Import) Encode() []byte {
	return codec.AppendBool(codec.AppendBytes(Header(KindImport), i.Source), i.Done)
}

// Imports has the sources of those that are not done, with spaces between them. It is a string, so that states can be compared.
type Imports string

// Sources returns them.
func (i Imports) Sources() []string { return slices.Collect(strings.FieldsSeq(string(i))) }

func (i Imports) after(record Import) Imports {
	sources := slices.DeleteFunc(i.Sources(), func(source string) bool { return source == record.Source })
	if !record.Done {
		sources = append(sources, record.Source)
	}
	return Imports(strings.Join(sources, " "))
}
