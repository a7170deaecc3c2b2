package prefetch

import (
	"reflect"
	"unsafe"
)

// A Hint remembers where an object lay. It does not keep that alive, and stays harmless once the object is gone.
type Hint struct {
	start unsafe.Pointer
	size  uintptr
}

// HintOf follows fields by name from a pointer, through pointers and interfaces, and also through those that
// another package does not export. The hint is empty if there is no such path.
func HintOf(root any, fields ...string) Hint {
	v := reflect.ValueOf(root)
	for i := 0; ; i++ {
		for v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface {
			v = v.Elem()
		}
		if i == len(fields) || v.Kind() != reflect.Struct {
			if i < len(fields) || !v.CanAddr() {
				return Hint{}
			}
			if v.Kind() == reflect.Slice {
				return Hint{v.UnsafePointer(), 192}
			}
			return Hint{v.Addr().UnsafePointer(), min(v.Type().Size(), most)}
		}
		v = v.FieldByName(fields[i])
	}
}

// Ask asks for the object's start.
func (h Hint) Ask() {
	if neverFaults && h.size > 0 {
		lines(h.start, h.size)
	}
}
