package disk

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"kilntrace/internal/base/wait"
)

// node is a file or a directory. Its exported methods implement the interfaces of package fs.
type node struct {
	*fs.LoopbackNode
	disk *Disk
}

func (n *node) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &node{child.(*fs.LoopbackNode), n.disk}
}

func (n *node) getBackingPath() (path string, exists bool) {
	path = filepath.Join(n.disk.BackingDirectory, n.Path(n.Root()))
	_, err := os.Lstat(path)
	return path, err == nil
}

func (n *node) Create(ctx context.Context, name string, flags, mode uint32,
	out *fuse.EntryOut) (child *fs.Inode, handle fs.FileHandle, fuseFlags uint32, errno syscall.Errno) {
	errno = n.createChild(ctx, func() (*fs.Inode, syscall.Errno) {
		child, handle, fuseFlags, errno = n.LoopbackNode.Create(ctx, name, flags, mode, out)
		return child, errno
	})
	return child, handle, fuseFlags, errno
}

func (n *node) Mkdir(ctx context.Context, name string, mode uint32,
	out *fuse.EntryOut) (child *fs.Inode, errno syscall.Errno) {
	errno = n.createChild(ctx, func() (*fs.Inode, syscall.Errno) {
		child, errno = n.LoopbackNode.Mkdir(ctx, name, mode, out)
		return child, errno
	})
	return child, errno
}

func (n *node) createChild(ctx context.Context, create func() (*fs.Inode, syscall.Errno)) syscall.Errno {
	if errno := n.waitForDevice(ctx); errno != fs.OK {
		return errno
	}
	if n.disk.isFull.Load() {
		return syscall.ENOSPC
	}
	n.disk.mutex.Lock()
	defer n.disk.mutex.Unlock()
	child, errno := create()
	if errno == fs.OK {
		n.disk.unsyncedNames[child.Operations().(*node)] = n
	}
	return errno
}

func (n *node) Write(ctx context.Context, handle fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	if errno := n.waitForDevice(ctx); errno != fs.OK {
		return 0, errno
	}
	n.disk.mutex.Lock()
	defer n.disk.mutex.Unlock()
	var attributes fuse.AttrOut
	if errno := n.Getattr(ctx, handle, &attributes); errno != fs.OK {
		return 0, errno
	}
	record := undoRecord{offset: offset, length: int64(len(data)), oldSize: int64(attributes.Size)}
	if n.disk.isFull.Load() && offset+record.length > record.oldSize {
		return 0, syscall.ENOSPC
	}
	if offset < record.oldSize {
		if err := n.readOldData(&record); err != nil {
			return 0, fs.ToErrno(err)
		}
	}
	n.disk.unsyncedData[n] = append(n.disk.unsyncedData[n], record)
	return handle.(fs.FileWriter).Write(ctx, data, offset)
}

func (n *node) readOldData(record *undoRecord) error {
	path, exists := n.getBackingPath()
	if !exists {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	record.oldData = make([]byte, min(record.length, record.oldSize-record.offset))
	_, err = file.ReadAt(record.oldData, record.offset)
	return err
}

// Fsync syncs nothing if its caller is killed during the delay.
func (n *node) Fsync(ctx context.Context, _ fs.FileHandle, _ uint32) syscall.Errno {
	if errno := n.waitForDevice(ctx); errno != fs.OK {
		return errno
	}
	if delay := time.Duration(n.disk.syncDelay.Load()); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return syscall.EINTR
		}
	}
	n.disk.mutex.Lock()
	defer n.disk.mutex.Unlock()
	delete(n.disk.unsyncedData, n)
	maps.DeleteFunc(n.disk.unsyncedNames, func(_, parent *node) bool { return parent == n })
	return fs.OK
}

// directoryHandle omits fs.FileFsyncdirer, so that the fsync of a directory reaches node.Fsync.
type directoryHandle interface {
	fs.FileReaddirenter
	fs.FileReleasedirer
	fs.FileSeekdirer
}

func (n *node) OpendirHandle(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	handle, fuseFlags, errno := n.LoopbackNode.OpendirHandle(ctx, flags)
	if errno != fs.OK {
		return nil, 0, errno
	}
	return struct{ directoryHandle }{handle.(directoryHandle)}, fuseFlags, fs.OK
}

func (n *node) Statfs(ctx context.Context, out *fuse.StatfsOut) syscall.Errno {
	errno := n.LoopbackNode.Statfs(ctx, out)
	if n.disk.isFull.Load() {
		out.Bfree, out.Bavail = 0, 0
	}
	return errno
}

func (n *node) Read(ctx context.Context, handle fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	if errno := n.waitForDevice(ctx); errno != fs.OK {
		return nil, errno
	}
	return handle.(fs.FileReader).Read(ctx, buffer, offset)
}

// waitForDevice blocks while the disk is hung, and returns EIO if it has failed.
func (n *node) waitForDevice(ctx context.Context) syscall.Errno {
	for n.disk.isHung.Load() {
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			return syscall.EINTR
		}
	}
	if n.disk.isFailed.Load() {
		return syscall.EIO
	}
	return fs.OK
}
