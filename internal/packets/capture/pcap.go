package capture

import "fmt"

const (
	pcapHeaderSize       = 24
	pcapRecordHeaderSize = 16
	pcapMicrosecondMagic = 0xa1b2c3d4
	pcapNanosecondMagic  = 0xa1b23c4d
)

// pcapFormat is the classic libpcap format. It is immutable.
type pcapFormat struct {
	byteOrder
	nanosecondsPerTick int64
	linkType           LinkType
}

func parsePcapHeader(header []byte) (*pcapFormat, error) {
	order := byteOrder{isBigEndian: header[0] == pcapMicrosecondMagic>>24}
	format := &pcapFormat{byteOrder: order, linkType: LinkType(order.readUint32(header[20:]))}
	switch order.readUint32(header) {
	case pcapMicrosecondMagic:
		format.nanosecondsPerTick = 1000
	case pcapNanosecondMagic:
		format.nanosecondsPerTick = 1
	default:
		return nil, fmt.Errorf("%w: it starts with %#x (a compressed file needs the extension .gz or .zst)", errNotCapture, header[:4])
	}
	return format, nil
}

func (f *pcapFormat) measureRecord(prefix []byte) (int, error) {
	capturedLength := f.readUint32(prefix[8:])
	if capturedLength > MaxPacketSize {
		return 0, newPacketSizeError(capturedLength, MaxPacketSize)
	}
	return pcapRecordHeaderSize + int(capturedLength), nil
}

func newPacketSizeError(capturedLength uint32, limit int) error {
	return fmt.Errorf("captured length %d exceeds the limit of %d bytes", capturedLength, limit)
}

func (f *pcapFormat) parseRecord(record []byte, result *Packet) (bool, error) {
	result.Time = int64(f.readUint32(record))*1e9 + int64(f.readUint32(record[4:]))*f.nanosecondsPerTick
	result.Data = record[pcapRecordHeaderSize:len(record):len(record)]
	result.Length = max(f.readUint32(record[12:]), uint32(len(result.Data)))
	result.LinkType = f.linkType
	if result.Length == 0 {
		return false, errZeroFilled
	}
	return true, nil
}

func (f *pcapFormat) clone() fileFormat { return f }
