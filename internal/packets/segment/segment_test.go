package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

var (
	update     = flag.Bool("update", false, "rewrite testdata/version1.segment")
	testHeader = Header{
		Host: "ctl-001", Epoch: 1 << 63, Sequence: 2, Final: true, DropCount: 3, ClockStep: -4,
		Range: timeline.Range{Start: capturetest.StartTime, End: capturetest.StartTime + 60e9},
	}
)

func encodeTestSegment(t testing.TB, frames []packet.Frame) []byte {
	t.Helper()
	encoded, err := Encode(testHeader, frames)
	testutil.NoError(t, err)
	return encoded
}

func requireContent(t testing.TB, encoded []byte, frames []packet.Frame) {
	t.Helper()
	header, decoded, err := Decode(encoded)
	testutil.NoError(t, err)
	expected := testHeader
	expected.PacketCount, expected.Hash = uint32(len(frames)), header.Hash
	if header != expected {
		t.Fatalf("header is %+v, expected %+v", header, expected)
	}
	requirePart(t, encoded, header.Range, frames)
	if len(frames) > 0 {
		requirePart(t, encoded, timeline.Range{Start: frames[len(frames)/3].Time, End: frames[len(frames)/2].Time}, frames)
	}
	clear(encoded) // the packets must not alias it
	capturetest.RequireEqualFrames(t, decoded, frames)
}

// requirePart checks both ways of reading the part in span of encoded, which holds frames.
func requirePart(t testing.TB, encoded []byte, span timeline.Range, frames packet.Frames) {
	t.Helper()
	whole, err := NewPart(encoded, testHeader.Range)
	testutil.NoError(t, err)
	actual, expected := Parts{whole}.Clip(span), frames.Clip(span)
	capturetest.RequireEqualTables(t, actual, expected)
	capturetest.RequireEqualFrames(t, capturetest.ReadFrames(t, actual), capturetest.ReadFrames(t, expected))
}

// wrapBody returns a segment with a valid header and hash around an arbitrary body.
func wrapBody(body []byte, packetCount uint32) []byte {
	header := testHeader
	header.PacketCount = packetCount
	encoded := append(appendHeader(nil, &header), body...)
	hash := computeHash(encoded)
	copy(encoded[hashOffset:], hash[:])
	return encoded
}

// generateIrregularTraffic returns traffic in which half of the frames are corrupted, cut or extended.
func generateIrregularTraffic(t testing.TB, packetCount int, seed uint64) []packet.Frame {
	frames := capturetest.GenerateTraffic(t, packetCount, 5000)
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range frames {
		frame := &frames[index]
		frame.Time -= frame.Time % (1 + 999*int64(seed%2))
		switch random.IntN(12) {
		case 0:
			frame.Data[random.IntN(66)] = byte(random.Uint32())
		case 1:
			binary.BigEndian.PutUint16(frame.Data[2*random.IntN(33):], -uint16(random.IntN(2)))
		case 2:
			frame.Data = frame.Data[:random.IntN(len(frame.Data))]
		case 3:
			frame.Data = append(frame.Data, 1, 2, 3, 4)
			frame.Length += 4
		case 4:
			frame.Data = frame.Data[14:]
			frame.Length -= 14
			frame.LinkType = packet.LinkRaw
		case 5:
			frame.Data[23] = byte(packet.UDP)
			binary.BigEndian.PutUint16(frame.Data[38:], uint16(len(frame.Data)-34))
		}
	}
	return frames
}

func TestRoundTripIsLossless(t *testing.T) {
	for seed := range uint64(60) {
		frames := generateIrregularTraffic(t, int(seed*seed), seed)
		encoded := encodeTestSegment(t, frames)
		if !bytes.Equal(encoded, encodeTestSegment(t, frames)) {
			t.Fatalf("seed %d: two encodings of equal packets differ", seed)
		}
		requireContent(t, encoded, frames)
	}
}

func TestPacketsOfOneTemplateMayBeTunnelledOrNot(t *testing.T) {
	var frames []packet.Frame
	for _, inner := range capturetest.GenerateTraffic(t, 20, 5000) {
		for _, payload := range []gopacket.Payload{append([]byte{8, 0, 0, 0, 0, 0, 1, 0}, inner.Data...), []byte("not VXLAN")} {
			frame := capturetest.BuildFrame(t, capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4),
				capturetest.NewIPv4(1, 2, layers.IPProtocolUDP), &layers.UDP{SrcPort: 40000, DstPort: 4789}, payload)
			frame.Time = inner.Time
			frames = append(frames, frame)
		}
	}
	requireContent(t, encodeTestSegment(t, frames), frames)
}

func TestStoredSegmentStaysReadable(t *testing.T) {
	const path = "testdata/version1.segment"
	frames := generateIrregularTraffic(t, 120, 0)
	if *update {
		capturetest.WriteFile(t, path, encodeTestSegment(t, frames))
	}
	encoded, err := os.ReadFile(path)
	testutil.NoError(t, err)
	requireContent(t, encoded, frames)
}

func compressPcap(t testing.TB, frames []packet.Frame) []byte {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	testutil.NoError(t, err)
	return compressor.EncodeAll(capturetest.EncodePcap(t, frames), nil)
}

func TestSegmentIsAtMostHalfOfCompressedPcap(t *testing.T) {
	frames := capturetest.GenerateTraffic(t, 1250, 5000)
	if size, pcapSize := len(encodeTestSegment(t, frames)), len(compressPcap(t, frames)); 2*size > pcapSize {
		t.Errorf("segment has %d bytes, and pcap with zstd %d", size, pcapSize)
	}
}

func TestIncompressiblePacketsFitMaxSize(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, frameSize := range []int{0, 1500, 1 << 20} {
		frames := make([]packet.Frame, MaxDecodedSize/(frameSize+packetOverhead))
		for index := range frames {
			frames[index] = packet.Frame{Time: capturetest.StartTime, Data: make([]byte, frameSize), Length: uint32(random.Uint64())}
			_, _ = random.Read(frames[index].Data) // never fails
		}
		requireContent(t, encodeTestSegment(t, frames), frames)
		if _, err := Encode(testHeader, append(frames, frames[0])); !errors.Is(err, ErrMalformed) {
			t.Errorf("frames of %d bytes above MaxDecodedSize gave %v", frameSize, err)
		}
	}
}

func TestEncodeRefusesInconsistentSegments(t *testing.T) {
	for name, modify := range map[string]func(*Header, []packet.Frame){
		"no host":                func(header *Header, _ []packet.Frame) { header.Host = "" },
		"empty range":            func(header *Header, _ []packet.Frame) { header.Range.End = header.Range.Start },
		"uncovered with packets": func(header *Header, _ []packet.Frame) { header.Uncovered = true },
		"packet at the end":      func(header *Header, frames []packet.Frame) { header.Range.End = frames[1].Time },
		"unsorted packets":       func(_ *Header, frames []packet.Frame) { slices.Reverse(frames) },
	} {
		header := testHeader
		frames := capturetest.GenerateTraffic(t, 2, 5000)
		modify(&header, frames)
		if _, err := Encode(header, frames); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
	}
}

func TestParseHeaderDetectsEveryFlippedBitAndTruncation(t *testing.T) {
	encoded := encodeTestSegment(t, capturetest.GenerateTraffic(t, 5, 5000))
	for bit := range 8 * len(encoded) {
		flipped := bytes.Clone(encoded)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, encoded[:bit/8]} {
			if _, err := ParseHeader(damaged); !errors.Is(err, ErrMalformed) {
				t.Fatalf("damage at bit %d gave %v, expected ErrMalformed", bit, err)
			}
		}
	}
}

func TestDecodeRefusesDecompressionBombWithinBoundedMemory(t *testing.T) {
	var bomb bytes.Buffer
	compressor := newCompressor()
	compressor.Reset(&bomb) // a stream does not declare its size
	for range 256 {
		_, err := compressor.Write(make([]byte, 1<<20))
		testutil.NoError(t, err)
	}
	testutil.NoError(t, compressor.Close())
	for _, declaredSize := range []uint64{10, MaxSize, 256 << 20} {
		var body columnWriter
		for _, number := range []uint64{100, 0, 1, declaredSize, uint64(bomb.Len())} {
			body.writeUnsigned(number)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := Decode(wrapBody(append(body, bomb.Bytes()...), 1))
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrMalformed) || allocated > 4*MaxSize {
			t.Errorf("declared size %d: error is %v after allocating %d bytes", declaredSize, err, allocated)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for seed := range uint64(8) {
		header, body, err := splitSegment(encodeTestSegment(f, generateIrregularTraffic(f, 1+int(seed*seed), seed)))
		testutil.NoError(f, err)
		f.Add(body, uint8(header.PacketCount))
	}
	f.Fuzz(func(t *testing.T, body []byte, packetCount uint8) {
		encoded := wrapBody(body, uint32(packetCount))
		if _, frames, err := Decode(encoded); (err == nil) != (Verify(encoded) == nil) {
			t.Fatalf("Decode returned %v, but Verify %v", err, Verify(encoded))
		} else if err == nil {
			requireContent(t, encoded, frames)
			requireContent(t, encodeTestSegment(t, frames), frames)
		} else if !errors.Is(err, ErrMalformed) {
			t.Fatalf("%v does not wrap ErrMalformed", err)
		}
	})
}

func FuzzParseHeader(f *testing.F) {
	f.Add(encodeTestSegment(f, generateIrregularTraffic(f, 3, 0)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		header, err := ParseHeader(encoded)
		if err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatalf("%v does not wrap ErrMalformed", err)
		}
		if err == nil && header.validateFields() != nil {
			t.Fatalf("ParseHeader accepts the invalid header %+v", header)
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	frames := generateIrregularTraffic(f, 40, 0)
	for index, frame := range frames[1:] {
		f.Add(frame.Data, frames[index].Data, uint16(frame.LinkType))
	}
	f.Fuzz(func(t *testing.T, first, second []byte, linkType uint16) {
		var frames []packet.Frame
		for _, data := range [][]byte{first, second, first, second} {
			frames = append(frames, packet.Frame{
				Time:     capturetest.StartTime,
				Data:     data,
				Length:   uint32(len(data)),
				LinkType: packet.LinkType(linkType),
			})
		}
		requireContent(t, encodeTestSegment(t, frames), frames)
	})
}

func BenchmarkEncode(b *testing.B) {
	frames := capturetest.GenerateTraffic(b, 1250, 5000)
	var encoded []byte
	for b.Loop() {
		encoded = encodeTestSegment(b, frames)
	}
	capturetest.ReportPacketRate(b, len(frames))
	b.ReportMetric(float64(len(encoded))/float64(len(frames)), "bytes/packet")
	b.ReportMetric(float64(len(compressPcap(b, frames)))/float64(len(frames)), "pcap-zstd-bytes/packet")
}

func BenchmarkDecode(b *testing.B) {
	// One repeated segment would train the branch predictor.
	frames := capturetest.GenerateTraffic(b, 40*1250, 5000)
	var segments [][]byte
	for packets := range slices.Chunk(frames, 1250) {
		segments = append(segments, encodeTestSegment(b, packets))
	}
	for b.Loop() {
		for _, encoded := range segments {
			_, _, err := Decode(encoded)
			testutil.NoError(b, err)
		}
	}
	capturetest.ReportPacketRate(b, len(frames))
}
