package rpc

import (
	"encoding/binary"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/detector"
)

// An Observer is told what a Peer's connections show of the node's health. Its methods must not block, or call the Peer.
type Observer interface {
	Dialing()
	// Heard is called before the replies that came with the report are delivered.
	Heard(detector.Report)
}

// SetReporter has the server's replies carry what report returns. Until then they carry the zero Report.
//
// It is called once for each write to a connection, however many replies share that. The
// caller of reply may hold any lock, so report must take none.
func (s *Server) SetReporter(report func() detector.Report) { s.reporter.Store(&report) }

// Report returns what a reply would carry now.
func (s *Server) Report() detector.Report {
	if report := s.reporter.Load(); report != nil {
		return (*report)()
	}
	return detector.Report{}
}

// appendReport adds a frame whose id is the position, and whose body is the wait in microseconds (4 bytes) and the loss (1).
func appendReport(b []byte, report detector.Report) []byte {
	b = binary.BigEndian.AppendUint32(b, reportBytes)
	b = append(binary.BigEndian.AppendUint64(b, uint64(report.Position)), reportTag)
	return append(binary.BigEndian.AppendUint32(b, uint32(min(max(report.Waited.Microseconds(), 0), 1<<32-1))), byte(report.Lost))
}

const waitBytes, reportBytes = 4, 5

// parseReport ignores what a later release may have added to the body.
func parseReport(id uint64, body []byte) detector.Report {
	report := detector.Report{Position: entry.Position(id)}
	if len(body) >= waitBytes {
		report.Waited = time.Duration(binary.BigEndian.Uint32(body)) * time.Microsecond
	}
	if len(body) >= reportBytes {
		report.Lost = detector.Loss(body[waitBytes])
	}
	return report
}
