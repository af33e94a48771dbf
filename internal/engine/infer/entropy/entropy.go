// Package entropy is an adaptive binary range coder. One Coder either encodes or decodes, through the same
// methods, so that a format is written once for both directions.
package entropy

import "math/bits"

const (
	probabilityBits = 16
	// minRange is the range below which a byte is shifted out.
	minRange = 1 << 24
	// maxCount bounds the observations by which a Bit divides its corrections.
	maxCount = 62
	// minProbability keeps each value of a Bit codable.
	minProbability = 32
)

// Bit is the adaptive model of a binary decision. The zero value expects both values equally.
type Bit struct {
	bias  int16 // the probability of false, minus one half
	count uint8
}

// reciprocals holds 2^15 / (count + 2), the weight of a new observation.
var reciprocals = func() (result [maxCount + 2]int32) {
	for count := range result {
		result[count] = 1 << 15 / int32(count+2)
	}
	return result
}()

func (b *Bit) updateProbability(value bool) {
	target := int32(1<<(probabilityBits-1) - minProbability)
	if value {
		target = -target
	}
	b.bias += int16((target - int32(b.bias)) * reciprocals[b.count&63] >> 15)
	b.count = min(b.count+1, maxCount)
}

// Coder is an encoder or a decoder.
type Coder struct {
	data []byte // the output so far, or the remaining input
	// low is the lower end of the encoder's range, or the decoder's offset into its range.
	low        uint64
	width      uint32
	isDecoding bool
	// overrun counts the bytes that the decoder has read past the end, as zeros.
	overrun int
}

// StartEncoding makes c an encoder that overwrites its earlier output.
func (c *Coder) StartEncoding() { *c = Coder{data: c.data[:0], width: 1<<32 - 1} }

// StartDecoding makes c a decoder of data.
func (c *Coder) StartDecoding(data []byte) {
	*c = Coder{data: data, width: 1<<32 - 1, isDecoding: true}
	for range 4 {
		c.shiftByte()
	}
}

// IsDecoding reports whether c is a decoder.
func (c *Coder) IsDecoding() bool { return c.isDecoding }

// IsExhausted reports whether a decoder needs more bytes than any encoder would have omitted.
func (c *Coder) IsExhausted() bool { return c.overrun > 3 }

// FinishEncoding returns the output, which is valid until the next StartEncoding.
func (c *Coder) FinishEncoding() []byte {
	c.low = (c.low + minRange - 1) &^ (minRange - 1) // within the range, and its last three bytes are zeros
	c.shiftByte()
	return c.data
}

func (c *Coder) shiftByte() {
	if c.isDecoding {
		c.low = c.low << 8 & (1<<32 - 1)
		if len(c.data) == 0 {
			c.overrun++
			return
		}
		c.low, c.data = c.low|uint64(c.data[0]), c.data[1:]
		return
	}
	for index := len(c.data) - 1; c.low>>32 != 0 && index >= 0; index-- {
		c.data[index]++ // the carry
		if c.data[index] != 0 {
			break
		}
	}
	c.data = append(c.data, byte(c.low>>24))
	c.low = c.low & (minRange - 1) << 8
}

// CodeBit encodes value, or decodes one, and returns it.
func (c *Coder) CodeBit(model *Bit, value bool) bool {
	bound := c.width >> probabilityBits * uint32(int32(model.bias)+1<<(probabilityBits-1))
	if c.isDecoding {
		value = uint32(c.low) >= bound
	}
	switch {
	case !value:
		c.width = bound
	case c.isDecoding:
		c.low, c.width = c.low-uint64(bound), c.width-bound
	default:
		c.low, c.width = c.low+uint64(bound), c.width-bound
	}
	model.updateProbability(value)
	for c.width < minRange {
		c.shiftByte()
		c.width <<= 8
	}
	return value
}

// Number is the adaptive model of an integer whose small magnitudes are frequent.
type Number struct {
	isNonzero, isNegative Bit
	// isLonger holds, by bit length, whether the magnitude has more bits, and second its second highest bit.
	isLonger, second [16]Bit
}

// CodeNumber encodes value, whose magnitude must be below 2^31, or decodes one, and returns it.
func (c *Coder) CodeNumber(model *Number, value int32) int32 {
	if !c.CodeBit(&model.isNonzero, value != 0) {
		return 0
	}
	isNegative := c.CodeBit(&model.isNegative, value < 0)
	magnitude, length := uint32(max(value, -value)), 1
	for length < 31 && c.CodeBit(&model.isLonger[min(length, 15)], bits.Len32(magnitude) > length) {
		length++
	}
	result := int32(1)
	for position := length - 2; position >= 0; position-- {
		bit := &Bit{}
		if position == length-2 {
			bit = &model.second[min(length, 15)]
		}
		result <<= 1
		if c.CodeBit(bit, magnitude>>position&1 != 0) {
			result++
		}
	}
	if isNegative {
		return -result
	}
	return result
}
