package memnet

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/testutil"
)

func TestConditionsDelayOrEndAConnection(t *testing.T) {
	for name, test := range map[string]struct {
		condition     Condition
		healTime      time.Duration
		expectedTime  time.Duration // of the echo of 2,000 bytes
		expectedError error
	}{
		"delay":                  {Condition{Delay: time.Second}, time.Minute, time.Second + 2*baseDelay, nil},
		"short cut":              {Condition{LossShare: 1}, time.Second, 1400*time.Millisecond + 2*baseDelay, nil},
		"long cut":               {Condition{LossShare: 1}, time.Minute, 3 * time.Second, syscall.ETIMEDOUT},
		"small packets only":     {Condition{MaxPacketSize: 1400}, time.Minute, 3 * time.Second, syscall.ETIMEDOUT},
		"limit above the packet": {Condition{MaxPacketSize: 2000}, time.Minute, 2 * baseDelay, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := New(1)
				client, server := network.AddMachine(), network.AddMachine()
				listener, err := server.Listen(server.Address)
				testutil.NoError(t, err)
				go func() {
					accepted, _ := listener.Accept()
					_ = accepted.SetReadDeadline(time.Now().Add(time.Minute))
					_, _ = io.Copy(accepted, accepted)
				}()
				dialer := &net.Dialer{Timeout: 3 * time.Second, Control: func(_, _ string, _ syscall.RawConn) error { return nil }}
				connection, err := client.Dial(t.Context(), dialer, server.Address)
				testutil.NoError(t, err)
				network.SetCondition([]*Machine{client}, []*Machine{server}, test.condition)
				time.AfterFunc(test.healTime, network.Heal)
				start, data := time.Now(), make([]byte, 2000)
				_, err = connection.Write(data)
				testutil.NoError(t, err)
				if _, err = io.ReadFull(connection, data); !errors.Is(err, test.expectedError) || time.Since(start) != test.expectedTime {
					t.Errorf("error %v after %v, expected %v after %v", err, time.Since(start), test.expectedError, test.expectedTime)
				}
				time.Sleep(time.Hour)
			})
		})
	}
}
