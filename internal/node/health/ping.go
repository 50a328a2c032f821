package health

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
)

const (
	// reportLifetime is how long a peer's report, and the round trips to that peer, count.
	reportLifetime = 2 * idleSampleInterval
	// maxReportedLatency keeps the arithmetic on a peer's values from overflowing.
	maxReportedLatency = time.Hour
)

type pingedPeer struct {
	roundTrip movingMean
	report    latencyReport
	// contactTime is that of the latest ping or pong, and reportTime that of the latest ping.
	contactTime, reportTime time.Time
}

// pinger measures the round trips to a node's peers, and exchanges latency reports with them.
type pinger struct {
	*environment
	startTime time.Time

	mutex sync.Mutex
	peers map[uint32]*pingedPeer
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

func encodeReport(report *latencyReport) []byte {
	encoded := []byte{encodeBool(report.isSlow), encodeBool(report.needsReports)}
	for _, mean := range report.means {
		encoded = binary.AppendUvarint(encoded, uint64(mean))
	}
	return encoded
}

func decodeReport(encoded []byte) (report latencyReport, err error) {
	decoder := wire.NewDecoder(encoded)
	report.isSlow, report.needsReports = decoder.ReadUint8() != 0, decoder.ReadUint8() != 0
	for kind := range latencyKindCount {
		if kind == throttlingLatency && decoder.Len() == 0 {
			// Release 992f56b7 neither sends nor reads it.
			break
		}
		report.means[kind] = time.Duration(min(decoder.ReadUvarint(), uint64(maxReportedLatency)))
	}
	return report, decoder.Err()
}

func sendAlone(peer *transport.Peer, message *wire.Message) {
	peer.SendFrame(wire.AppendMessage(make([]byte, transport.FrameHeaderSize, 128), message))
}

func (p *pinger) sendPings(report *latencyReport) {
	encoded := encodeReport(report)
	for _, peer := range p.transport.ListPeers() {
		sendAlone(peer, &wire.Message{Kind: wire.KindPing, Index: uint64(time.Since(p.startTime)), Context: encoded})
	}
}

// handleFrame runs on the loop that has read a ping or a pong. It drops a malformed one.
func (p *pinger) handleFrame(source *transport.Peer, messages []byte) {
	var m wire.Message
	decoder := wire.NewDecoder(messages)
	if shard, body := decoder.ReadEnvelope(); wire.DecodeMessage(shard, body, &m) != nil {
		return
	}
	if m.Kind == wire.KindPing {
		sendAlone(source, &wire.Message{Kind: wire.KindPong, Index: m.Index})
	}
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peer := p.peers[source.GetNodeID()]
	if peer == nil {
		peer = &pingedPeer{}
		p.peers[source.GetNodeID()] = peer
	}
	peer.contactTime = now
	if elapsed := now.Sub(p.startTime); m.Kind == wire.KindPong && m.Index <= uint64(elapsed) {
		peer.roundTrip.addDuration(elapsed - time.Duration(m.Index))
	} else if report, err := decodeReport(m.Context); err == nil {
		peer.report, peer.reportTime = report, now
	}
}

// finishSample returns the node's round trip time, or 0, and its peers' current reports.
func (p *pinger) finishSample() (roundTrip time.Duration, reports []latencyReport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.peers, func(_ uint32, peer *pingedPeer) bool { return time.Since(peer.contactTime) > reportLifetime })
	var roundTrips []time.Duration
	for _, peer := range p.peers {
		if mean := peer.roundTrip.finishSample(); mean > 0 {
			roundTrips = append(roundTrips, mean)
		}
		if time.Since(peer.reportTime) <= reportLifetime {
			reports = append(reports, peer.report)
		}
	}
	// The slowest quarter of the links does not count, so that a slow node does not raise its peers' values.
	slices.Sort(roundTrips)
	return computeMean(roundTrips[:len(roundTrips)*3/4]), reports
}

// estimatePeerStall returns the median of the peers' longest recent syncs, or 0 without reports. A peer may have
// been stalled since its report, and a loop that the disk blocks reads no report, so the report's age counts too.
func (p *pinger) estimatePeerStall() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var stalls []time.Duration
	for _, peer := range p.peers {
		if age := time.Since(peer.reportTime); age <= reportLifetime {
			stalls = append(stalls, peer.report.means[syncLatency]+age)
		}
	}
	return findMedian(stalls)
}
