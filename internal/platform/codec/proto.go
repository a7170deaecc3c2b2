package codec

import "google.golang.org/protobuf/proto"

// AppendProto appends a protobuf message, after its length. Text in it must be of type bytes, which cannot fail to encode.
func AppendProto(dst []byte, m proto.Message) []byte {
	dst, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(AppendCount(dst, proto.Size(m)), m)
	if err != nil {
		panic(err)
	}
	return dst
}

// Proto reads what AppendProto wrote into m, and returns m.
func Proto[M proto.Message](r *Reader, m M) M {
	if proto.Unmarshal(r.Bytes(), m) != nil {
		r.Fail()
	}
	return m
}
