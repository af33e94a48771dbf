package decode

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
					field := newHeaderField(protocol.HeaderField{Offset: offset, Size: size}, isLittleEndian)
					actual := field.readValue(data[:headerSize])
					expected := readInteger(data[offset:][:size], isLittleEndian)
					if actual != expected {
						t.Errorf("%d bytes at offset %d of %d, little-endian %t: %#x, expected %#x",
							size, offset, headerSize, isLittleEndian, actual, expected)
					}
				}
			}
		}
	}
}

func TestIDTableHoldsSmallAndLargeIDs(t *testing.T) {
	table := idTable[int]{absent: -1}
	for value, id := range []uint64{7, 2, maxDenseID + 1, 1 << 63} {
		table.setValue(id, value)
	}
	for id, expected := range map[uint64]int{7: 0, 2: 1, maxDenseID + 1: 2, 1 << 63: 3, 0: -1, 8: -1, maxDenseID + 2: -1} {
		if actual := table.getValue(id); actual != expected {
			t.Errorf("id %d has value %d, expected %d", id, actual, expected)
		}
	}
}
