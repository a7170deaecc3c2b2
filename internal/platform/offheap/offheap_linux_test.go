package offheap

import (
	"bytes"
	"testing"
)

func TestTrimKeepsWhatWasWritten(t *testing.T) {
	for _, size := range []int{100, smallest, 3*hugePage + 1} {
		for _, length := range []int{1, size / 2, size} {
			want := bytes.Repeat([]byte{7}, length)
			got := Trim(append(Make[byte](size)[:0], want...))
			if !bytes.Equal(got, want) || Size(got) > max(length, smallest) {
				t.Errorf("%d bytes of %d were trimmed to %d, in room for %d", length, size, len(got), Size(got))
			}
			Free(got)
		}
	}
}

func TestMemoryThatIsRefusedIsNoCrash(t *testing.T) {
	if Make[byte](1<<60) != nil {
		t.Error("an exabyte was mapped")
	}
}
