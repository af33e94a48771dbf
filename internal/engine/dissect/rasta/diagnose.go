package rasta

import (
	"fmt"
	"slices"

	"kilntrace/internal/model/protocol"
)

// diagnoseSafetyCode adds a cause if a shorter safety code makes datagram, a data PDU, more than telegramCount whole telegrams.
func (m *machine) diagnoseSafetyCode(datagram []byte, telegramCount int) {
	for _, size := range [...]int{0, 8} {
		pdu := safetyPDU{body: m.getBody(datagram, size)}
		if telegrams, undecodedCount := pdu.splitTelegrams(); undecodedCount == 0 && len(telegrams) > telegramCount {
			m.addCause("the PDUs of protocol %q have a safety code of %d bytes; correct safety_code_size in protocol.yaml", size)
		}
	}
}

// diagnoseByteOrder adds a cause if the other byte order gives a described type to undescribed.
func (m *machine) diagnoseByteOrder(undescribed telegram) {
	if asReply, asRequest := m.describeType(undescribed, m.described.TypeByteOrder != protocol.LittleEndian); asReply != nil || asRequest != nil {
		m.addCause("the SCI types of protocol %q have the other byte order; correct type_byte_order in protocol.yaml")
	}
}

// diagnoseIDs adds a cause if pdus, of one direction, are of two connections for whose ids convertToPort has one result.
func (m *machine) diagnoseIDs(pdus []capturedPDU) {
	for i := 1; i < len(pdus); i++ {
		if a, b := &pdus[0], &pdus[i]; a.sender != b.sender || a.receiver != b.receiver {
			first, second := a.sender, b.sender
			if first == second {
				first, second = a.receiver, b.receiver
			}
			m.addCause("two connections of protocol %q cannot be told apart, since the RaSTA ids %#x and %#x have the same 16-bit hash; "+
				"exclude one of them from the capture", min(first, second), max(first, second))
			return
		}
	}
}

// addCause adds a cause whose format starts with the name of the protocol.
func (m *machine) addCause(format string, arguments ...any) {
	if cause := fmt.Sprintf(format, append([]any{m.described.Name}, arguments...)...); !slices.Contains(m.session.Causes, cause) {
		m.session.Causes = append(m.session.Causes, cause)
	}
}
