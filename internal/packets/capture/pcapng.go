package capture

import (
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"kilntrace/internal/base/timeline"
)

const (
	sectionHeaderBlock  = 0x0a0d0d0a
	interfaceBlock      = 1
	obsoletePacketBlock = 2
	simplePacketBlock   = 3
	statisticsBlock     = 5
	enhancedPacketBlock = 6

	byteOrderMagic = 0x1a2b3c4d

	endOption            = 0
	commentOption        = 1
	interfaceNameOption  = 2
	timeResolutionOption = 9
	timeOffsetOption     = 14
	startTimeOption      = 2
	endTimeOption        = 3
	interfaceDropOption  = 5
	kernelDropOption     = 7

	maxBlockSize      = 16 << 20
	maxInterfaceCount = 1 << 16
	maxTimeSeconds    = 1 << 32 // the year 2106, as in pcap
)

var errShortBlock = errors.New("block is too short for its type")

// fileMetadata is what a file states besides its packets.
type fileMetadata struct {
	declared         timeline.Range // the hull of the times in statistics blocks
	drops            []Drop         // a Start of 0 is the start of the file, an End of 0 its end
	hasUntimedPacket bool
}

type pcapngInterface struct {
	linkType       LinkType
	snapshotLength uint32
	ticksPerSecond uint64
	offsetSeconds  int64
}

// pcapngFormat is the state of the current section of a pcapng file.
type pcapngFormat struct {
	byteOrder
	interfaces []pcapngInterface // append-only, so that clones can share it
	dropTotals map[uint32]Drop   // the last cumulative count, by interface id
	metadata   *fileMetadata
}

func (f *pcapngFormat) clone() fileFormat {
	return &pcapngFormat{byteOrder: f.byteOrder, interfaces: slices.Clip(f.interfaces), metadata: &fileMetadata{}}
}

func (f *pcapngFormat) measureRecord(prefix []byte) (int, error) {
	if f.readUint32(prefix) == sectionHeaderBlock {
		f.isBigEndian = prefix[8] == byteOrderMagic>>24
		if f.readUint32(prefix[8:]) != byteOrderMagic {
			return 0, fmt.Errorf("invalid byte-order magic %#x", prefix[8:12])
		}
	}
	size := f.readUint32(prefix[4:])
	if size == 0 {
		return 0, errZeroFilled
	} else if size < recordPrefixSize || size > maxBlockSize || size%4 != 0 {
		return 0, fmt.Errorf("block length is %d, expected a multiple of 4 from %d to %d", size, recordPrefixSize, maxBlockSize)
	}
	return int(size), nil
}

func (f *pcapngFormat) parseRecord(record []byte, result *Packet) (bool, error) {
	body := record[8 : len(record)-4]
	if trailer := f.readUint32(record[len(record)-4:]); trailer == 0 {
		return false, errZeroFilled
	} else if int(trailer) != len(record) {
		return false, fmt.Errorf("block starts with length %d but ends with length %d", len(record), trailer)
	}
	switch blockType := f.readUint32(record); blockType {
	case enhancedPacketBlock, obsoletePacketBlock:
		return true, f.parsePacket(blockType, body, result)
	case simplePacketBlock:
		return true, f.parseSimplePacket(body, result)
	case sectionHeaderBlock:
		f.interfaces, f.dropTotals = nil, nil
	case interfaceBlock:
		return false, f.parseInterface(body)
	case statisticsBlock:
		return false, f.parseStatistics(body)
	}
	return false, nil
}

func (f *pcapngFormat) getInterface(id uint32) (*pcapngInterface, error) {
	if id >= uint32(len(f.interfaces)) {
		return nil, fmt.Errorf("block refers to interface %d, but its section has %d", id, len(f.interfaces))
	}
	return &f.interfaces[id], nil
}

func (f *pcapngFormat) parsePacket(blockType uint32, body []byte, result *Packet) error {
	if len(body) < 20 {
		return errShortBlock
	}
	id := f.readUint32(body)
	if blockType == obsoletePacketBlock {
		id = uint32(f.readUint16(body))
	}
	device, err := f.getInterface(id)
	if err != nil {
		return err
	}
	if result.Time, err = f.parseTime(device, body[4:]); err != nil {
		return err
	}
	return device.setPacketData(body[20:], f.readUint32(body[12:]), f.readUint32(body[16:]), result)
}

func (f *pcapngFormat) parseSimplePacket(body []byte, result *Packet) error {
	if len(body) < 4 {
		return errShortBlock
	}
	device, err := f.getInterface(0)
	if err != nil {
		return err
	}
	result.Time, f.metadata.hasUntimedPacket = 0, true
	length := f.readUint32(body)
	return device.setPacketData(body[4:], min(length, device.snapshotLength), length, result)
}

func (i *pcapngInterface) setPacketData(data []byte, capturedLength, length uint32, result *Packet) error {
	if limit := min(len(data), MaxPacketSize); capturedLength > uint32(limit) {
		return newPacketSizeError(capturedLength, limit)
	}
	result.Data = data[:capturedLength:capturedLength]
	result.Length = max(length, capturedLength)
	result.LinkType = i.linkType
	return nil
}

// parseTime converts the two words of a timestamp to Unix nanoseconds.
func (f *pcapngFormat) parseTime(device *pcapngInterface, words []byte) (int64, error) {
	ticks := uint64(f.readUint32(words))<<32 | uint64(f.readUint32(words[4:]))
	var seconds, nanoseconds uint64
	switch device.ticksPerSecond { // constant divisors compile to multiplications
	case 1e9:
		seconds, nanoseconds = ticks/1e9, ticks%1e9
	case 1e6:
		seconds, nanoseconds = ticks/1e6, ticks%1e6*1000
	default:
		high, low := bits.Mul64(ticks%device.ticksPerSecond, 1e9)
		seconds = ticks / device.ticksPerSecond
		nanoseconds, _ = bits.Div64(high, low, device.ticksPerSecond)
	}
	seconds += uint64(device.offsetSeconds)
	if seconds >= maxTimeSeconds {
		return 0, fmt.Errorf("timestamp of %d s lies outside the years 1970 to 2106", int64(seconds))
	}
	return int64(seconds*1e9 + nanoseconds), nil
}

func (f *pcapngFormat) parseInterface(body []byte) error {
	if len(body) < 8 {
		return errShortBlock
	}
	if len(f.interfaces) == maxInterfaceCount {
		return fmt.Errorf("section exceeds the limit of %d interfaces", maxInterfaceCount)
	}
	device := pcapngInterface{linkType: LinkType(f.readUint16(body)), snapshotLength: f.readUint32(body[4:]), ticksPerSecond: 1e6}
	if device.snapshotLength == 0 {
		device.snapshotLength = MaxPacketSize
	}
	for code, value := range f.iterateOptions(body[8:]) {
		switch {
		case code == timeResolutionOption && len(value) == 1:
			device.ticksPerSecond = computeTicksPerSecond(value[0])
			if device.ticksPerSecond == 0 {
				return fmt.Errorf("timestamp resolution %#x overflows 64 bits", value[0])
			}
		case code == timeOffsetOption && len(value) == 8:
			device.offsetSeconds = int64(f.readUint64(value))
		}
	}
	f.interfaces = append(f.interfaces, device)
	return nil
}

// computeTicksPerSecond decodes if_tsresol. It returns 0 on overflow.
func computeTicksPerSecond(resolution byte) uint64 {
	const powerOfTwoFlag, maxDecimalExponent = 0x80, 19
	if resolution&powerOfTwoFlag != 0 {
		return 1 << (resolution &^ powerOfTwoFlag)
	}
	if resolution > maxDecimalExponent {
		return 0
	}
	ticks := uint64(1)
	for range resolution {
		ticks *= 10
	}
	return ticks
}

func (f *pcapngFormat) parseStatistics(body []byte) error {
	if len(body) < 12 {
		return errShortBlock
	}
	id := f.readUint32(body)
	device, err := f.getInterface(id)
	if err != nil {
		return err
	}
	// Writers leave unknown times 0, and a time that is out of range reads as 0 too.
	var total Drop
	for code, value := range f.iterateOptions(body[12:]) {
		switch {
		case len(value) != 8:
		case code == startTimeOption:
			total.Start, _ = f.parseTime(device, value)
		case code == endTimeOption:
			total.End, _ = f.parseTime(device, value)
		case code == interfaceDropOption || code == kernelDropOption:
			total.Count += f.readUint64(value)
		}
	}
	if total.Start != 0 {
		f.metadata.declared = f.metadata.declared.Hull(timeline.Range{Start: total.Start, End: total.Start + 1})
	}
	if total.End != 0 {
		f.metadata.declared = f.metadata.declared.Hull(timeline.Range{Start: total.End - 1, End: total.End})
	}
	f.recordDrops(id, total)
	return nil
}

// recordDrops records the rise of an interface's cumulative drop count since its last statistics block.
func (f *pcapngFormat) recordDrops(id uint32, total Drop) {
	if previous := f.dropTotals[id]; total.Count > previous.Count {
		span := timeline.Range{Start: max(previous.End, total.Start), End: total.End}
		f.metadata.drops = append(f.metadata.drops, Drop{span, total.Count - previous.Count})
	}
	if f.dropTotals == nil {
		f.dropTotals = map[uint32]Drop{}
	}
	f.dropTotals[id] = total
}

// iterateOptions yields the code and the value of each whole option in data.
func (f *pcapngFormat) iterateOptions(data []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for len(data) >= 4 {
			code, length := f.readUint16(data), int(f.readUint16(data[2:]))
			if code == endOption || 4+padLength(length) > len(data) || !yield(code, data[4:4+length]) {
				return
			}
			data = data[4+padLength(length):]
		}
	}
}

func padLength(length int) int { return (length + 3) &^ 3 }
