package input

import (
	"errors"
	"fmt"
	"net"
	"syscall"
)

// ClassifySystemError describes a failure to open the address or the directory that subject names. It returns an Error,
// unless the cause may pass by itself: a service manager does not restart a process that exits for bad input.
func ClassifySystemError(subject string, err error) error {
	_, isTransient := errors.AsType[*net.DNSError](err)
	for _, code := range []syscall.Errno{
		syscall.EADDRINUSE, syscall.EADDRNOTAVAIL, syscall.EIO, syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, syscall.ENOMEM,
		syscall.EMFILE, syscall.ENFILE, syscall.ENOTCONN, syscall.ESTALE, syscall.ETIMEDOUT,
	} {
		isTransient = isTransient || errors.Is(err, code)
	}
	if isTransient {
		return fmt.Errorf("%s: %w", subject, err)
	}
	return Errorf("%s: %w", subject, err)
}
