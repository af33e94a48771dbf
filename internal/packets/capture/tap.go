package capture

// Tap is a live capture of network interfaces.
type Tap interface {
	// ReadBatch returns the next packets. If there are none, it returns an empty batch after a
	// fraction of a second. It is not safe for concurrent use.
	ReadBatch() (Batch, error)
	// SetFilter replaces the filter. It may be called concurrently with the other methods.
	SetFilter(filter Filter) error
	// Close ends the capture. It must not be called during ReadBatch.
	Close() error
}

// Batch is the result of one Tap.ReadBatch.
type Batch struct {
	// Packets are valid until the next ReadBatch. They are from one interface and in arrival order, which may
	// differ slightly from time order, because the kernel timestamps a packet before it enqueues it.
	Packets []Packet
	// Watermark is a time such that every packet enqueued before it has been returned.
	Watermark int64
	// Drop, if its Count is not 0, is a buffer overflow that followed Packets.
	Drop Drop
	// IsolatedDrop, if its Count is not 0, counts packets lost at unknown times in a range that was otherwise captured.
	IsolatedDrop Drop
}

// TapOptions configures OpenTap.
type TapOptions struct {
	Interfaces  []string
	BufferSize  int // of each interface's ring for ordinary frames, in bytes
	Promiscuous bool
	Filter      Filter
}
