package capture

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kilntrace/internal/base/input"
)

const (
	// ordinaryBlockSize holds the largest frame of ordinary segmentation offload, 64 KiB, with its headers.
	ordinaryBlockSize = 128 << 10
	maxOrdinaryLength = ordinaryBlockSize - 1024
	// largeBlockSize holds the largest frame of BIG TCP, 512 KiB. Such frames have a ring of their own, because
	// a ring bridges a pause of only ringBlockTimeout per block.
	largeBlockSize = 1 << 20
	// largeRingDivisor gives the size of that ring from TapOptions.BufferSize.
	largeRingDivisor = 4

	removalDrainTimeout = 2 * time.Second
	idleReadTimeout     = ringBlockTimeout * 3 / 2
)

// ringSet is a Tap that merges the rings of some interfaces.
type ringSet struct {
	rings       []*ring
	socketMutex sync.Mutex // orders SetFilter and Close
	epoll       *os.File   // of all sockets
	// poller waits in the runtime's network poller. A blocking poll(2) costs a third more CPU (journal/agent.md).
	poller syscall.RawConn
}

// OpenTap starts capturing on network interfaces, none of which may be a loopback interface.
func OpenTap(options TapOptions) (_ Tap, err error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = unix.SetNonblock(descriptor, true)
	}
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	s := &ringSet{epoll: os.NewFile(uintptr(descriptor), "epoll")}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	if s.poller, err = s.epoll.SyscallConn(); err != nil {
		return nil, err
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(options.Interfaces))) {
		if err := s.addInterface(descriptor, name, options); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *ringSet) addInterface(epoll int, name string, options TapOptions) error {
	device, err := net.InterfaceByName(name)
	if err != nil {
		// No input.Error: the interface may yet appear, so a service manager should start the agent again.
		return fmt.Errorf("interface %q: %w ('ip link' lists the interfaces)", name, err)
	}
	if device.Flags&net.FlagLoopback != 0 {
		return input.Errorf("interface %q is a loopback interface; name the one that connects this host to the others", name)
	}
	for _, layout := range []ringLayout{
		{blockSize: ordinaryBlockSize, totalSize: options.BufferSize, maxLength: maxOrdinaryLength},
		{
			blockSize: largeBlockSize,
			totalSize: options.BufferSize / largeRingDivisor,
			minLength: maxOrdinaryLength + 1,
			maxLength: math.MaxUint32,
		},
	} {
		opened, err := openRing(device, layout, options)
		if err == nil {
			s.rings = append(s.rings, opened)
			err = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, opened.socket, &unix.EpollEvent{Events: unix.EPOLLIN})
		}
		if err != nil {
			return fmt.Errorf("interface %q: %w", name, err)
		}
	}
	return nil
}

// forEachRing stops at the first error of action.
func (s *ringSet) forEachRing(action func(*ring) error) error {
	for _, r := range s.rings {
		if err := action(r); err != nil {
			return fmt.Errorf("interface %q: %w", r.device.Name, err)
		}
	}
	return nil
}

func (s *ringSet) SetFilter(filter Filter) error {
	s.socketMutex.Lock()
	defer s.socketMutex.Unlock()
	return s.forEachRing(func(r *ring) error { return r.setFilter(filter) })
}

func (s *ringSet) Close() error {
	s.socketMutex.Lock()
	defer s.socketMutex.Unlock()
	err := s.epoll.Close()
	for _, r := range s.rings {
		err = errors.Join(err, r.close())
	}
	return err
}

func (s *ringSet) ReadBatch() (batch Batch, err error) {
	if err := s.forEachRing((*ring).releaseBlock); err != nil {
		return Batch{}, err
	}
	if s.findOldestRetired() == nil {
		if err := s.waitForBlock(); err != nil {
			return Batch{}, err
		}
	}
	if err := s.forEachRing((*ring).advanceIfEmpty); err != nil {
		return Batch{}, err
	}
	if oldest := s.findOldestRetired(); oldest != nil {
		batch = oldest.readBlock()
	}
	batch.Watermark = time.Now().UnixNano()
	for _, r := range s.rings {
		batch.Watermark = min(batch.Watermark, r.watermark)
		batch.IsolatedDrop = batch.IsolatedDrop.merge(r.isolatedDrop)
		r.isolatedDrop = Drop{}
	}
	// The removal of an interface ends the capture once every ring has been read past it, by the margin of a reader that reorders.
	return batch, s.forEachRing(func(r *ring) error {
		if r.removalTime != 0 && (batch.Watermark >= r.removalTime+int64(idleReadTimeout) ||
			time.Now().UnixNano()-r.removalTime > int64(removalDrainTimeout)) {
			return errInterfaceRemoved
		}
		return nil
	})
}

// findOldestRetired returns the ring with the least watermark among those that have a block to read, or nil.
func (s *ringSet) findOldestRetired() (oldest *ring) {
	for _, r := range s.rings {
		if r.hasRetiredBlock() && (oldest == nil || r.watermark < oldest.watermark) {
			oldest = r
		}
	}
	return oldest
}

// waitForBlock waits briefly for a retired block.
func (s *ringSet) waitForBlock() error {
	err := s.epoll.SetReadDeadline(time.Now().Add(idleReadTimeout))
	if err == nil {
		err = s.poller.Read(func(uintptr) bool { return s.findOldestRetired() != nil })
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}
