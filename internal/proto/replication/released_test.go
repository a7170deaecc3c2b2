package replication

import (
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/version/versiontest"
)

func TestReleasedMessagesKeepTheirBytes(t *testing.T) {
	encoded := map[string][]byte{}
	for _, m := range samples {
		encoded[reflect.TypeOf(m).Name()] = Encode(withoutExtension(m))
	}
	versiontest.ExpectReleased(t, encoded)
}

func withoutExtension(m Message) Message {
	switch m := m.(type) {
	case Report:
		m.ReportExtension = ReportExtension{}
		return m
	case Notice:
		m.NoticeExtension = NoticeExtension{}
		return m
	}
	return m
}

// A message that is newer than kindRemovalReply must be one protobuf message, as Renewal is, so that a later release can add to it.
func TestNewMessagesSkipUnknownFields(t *testing.T) {
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1)
	for _, m := range samples {
		payload := Encode(m)
		if kind := payload[1]; kind != kindRenewal && kind <= kindRemovalReply {
			continue
		}
		body := codec.NewReader(payload[2:]).Bytes()
		got, err := Decode(codec.AppendBytes(slices.Clone(payload[:2]), slices.Concat(body, unknown)))
		if err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%T with an unknown field: got %+v, %v", m, got, err)
		}
	}
}
