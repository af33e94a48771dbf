package dissect

import (
	"testing"

	"kilntrace/internal/model/protocol"
)

func TestHeaderFieldEqualsReadInteger(t *testing.T) {
	data := []byte{0x81, 0x92, 0xa3, 0xb4, 0xc5, 0xd6, 0xe7, 0xf8, 0x19, 0x2a, 0x3b}
	for headerSize := range len(data) + 1 {
		for _, size := range []int{0, 1, 2, 4, 8} {
			for offset := 0; offset+size <= headerSize; offset++ {
				for _, isLittleEndian := range []bool{false, true} {
					field := NewIntegerField(protocol.HeaderField{Offset: offset, Size: size}, isLittleEndian)
					actual := field.ReadValue(data[:headerSize])
					expected := ReadInteger(data[offset:][:size], isLittleEndian)
					if actual != expected {
						t.Errorf("%d bytes at offset %d of %d, little-endian %t: %#x, expected %#x",
							size, offset, headerSize, isLittleEndian, actual, expected)
					}
				}
			}
		}
	}
}
