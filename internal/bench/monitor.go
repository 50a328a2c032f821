package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

const (
	monitorInterval = time.Second
	// defaultCounterTimeout keeps a paused node from delaying a phase.
	defaultCounterTimeout = time.Second
	sectorSize            = 512
)

// Server is one process of the store.
type Server struct {
	PID int
	// GetCounters, if set, returns counters that grow from the start of the process.
	GetCounters func(context.Context) (map[string]uint64, error)
}

// ServerFigures sum the resource usage of all servers in one phase.
type ServerFigures struct {
	Cores float64 `json:"cores"`
	// SystemShare is the kernel's share of the CPU time.
	SystemShare   float64 `json:"system_share"`
	CPUPerWrite   float64 `json:"cpu_us_per_write"`
	CPUPerRequest float64 `json:"cpu_us_per_request"`
	// ProcessBytesPerWrite is from /proc/PID/io.
	ProcessBytesPerWrite float64 `json:"process_bytes_per_write"`
	// DeviceBytesPerWrite includes file system metadata, and other users of the device.
	DeviceBytesPerWrite float64 `json:"device_bytes_per_write"`
	// The peaks are of samples taken every second: of the sum, and of one node.
	PeakResidentBytes     uint64 `json:"peak_rss_bytes"`
	PeakNodeResidentBytes uint64 `json:"peak_node_rss_bytes"`
	// Counters holds the increase of each counter.
	Counters map[string]uint64 `json:"counters,omitempty"`
}

// usage is cumulative.
type usage struct {
	clients   ClientFigures
	clientCPU time.Duration
	servers   *serverUsage
}

// serverUsage is cumulative, except for the peaks, which are since the previous sample.
type serverUsage struct {
	processUsage
	deviceBytes            uint64
	counters               map[string]uint64
	peakTotal, peakProcess uint64
}

type processUsage struct {
	cpuSeconds, systemSeconds, writtenBytes float64
}

// Monitor measures server processes on this host, through Linux's /proc. It keeps
// the last reading of a process that has exited, so totals survive restarts.
type Monitor struct {
	listServers    func() []Server
	processes      procfs.FS
	devices        blockdevice.FS
	device         uint64
	counterTimeout time.Duration

	mutex                  sync.Mutex
	usages                 map[int]processUsage      // by PID
	counters               map[int]map[string]uint64 // by PID
	peakTotal, peakProcess uint64
}

// NewMonitor measures the listed servers, and the device that holds dataDirectory.
func NewMonitor(dataDirectory string, listServers func() []Server) (*Monitor, error) {
	var status unix.Stat_t
	processes, processErr := procfs.NewDefaultFS()
	devices, deviceErr := blockdevice.NewDefaultFS()
	if err := errors.Join(processErr, deviceErr, unix.Stat(dataDirectory, &status)); err != nil {
		return nil, fmt.Errorf("monitor the servers in %s: %w", dataDirectory, err)
	}
	return &Monitor{
		listServers: listServers, processes: processes, devices: devices, counterTimeout: defaultCounterTimeout,
		device: uint64(status.Dev), //nolint:unconvert // the type differs between platforms
		usages: map[int]processUsage{}, counters: map[int]map[string]uint64{},
	}, nil
}

// readProcesses reports false if this process had no descriptor to read one with.
func (m *Monitor) readProcesses() (isComplete bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var total uint64
	for _, server := range m.listServers() {
		process, err := m.processes.Proc(server.PID)
		if err != nil {
			continue // the process has exited
		}
		status, statusErr := process.Stat()
		io, ioErr := process.IO()
		if err := errors.Join(statusErr, ioErr); errors.Is(err, unix.EMFILE) {
			return false
		} else if err != nil {
			continue
		}
		m.usages[server.PID] = processUsage{
			cpuSeconds:    status.CPUTime(),
			systemSeconds: procfs.ProcStat{STime: status.STime}.CPUTime(),
			writtenBytes:  float64(io.WriteBytes) - float64(io.CancelledWriteBytes),
		}
		resident := uint64(status.ResidentMemory())
		total += resident
		m.peakProcess = max(m.peakProcess, resident)
	}
	m.peakTotal = max(m.peakTotal, total)
	return true
}

// readCounters keeps the previous reading of a server that does not answer.
func (m *Monitor) readCounters(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, m.counterTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, server := range m.listServers() {
		if server.GetCounters == nil {
			continue
		}
		group.Go(func() {
			if counters, err := server.GetCounters(ctx); err == nil {
				m.mutex.Lock()
				defer m.mutex.Unlock()
				m.counters[server.PID] = counters
			}
		})
	}
	group.Wait()
}

// takeSample returns nil rather than a stale CPU time.
func (m *Monitor) takeSample(ctx context.Context) *serverUsage {
	// The counters can be slow, and the CPU time must be close to the phase boundary.
	m.readCounters(ctx)
	if !m.readProcesses() {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	total := &serverUsage{counters: map[string]uint64{}, peakTotal: m.peakTotal, peakProcess: m.peakProcess}
	m.peakTotal, m.peakProcess = 0, 0
	for _, process := range m.usages {
		total.cpuSeconds += process.cpuSeconds
		total.systemSeconds += process.systemSeconds
		total.writtenBytes += process.writtenBytes
	}
	for _, counters := range m.counters {
		for name, value := range counters {
			total.counters[name] += value
		}
	}
	devices, _ := m.devices.ProcDiskstats() // a file system without a block device reports 0
	for _, device := range devices {
		if unix.Mkdev(device.MajorNumber, device.MinorNumber) == m.device {
			total.deviceBytes = device.WriteSectors * sectorSize
		}
	}
	return total
}

func summarizeServers(start, end *serverUsage, load *interval) *ServerFigures {
	if start == nil || end == nil {
		return nil
	}
	cpuSeconds, writeCount := end.cpuSeconds-start.cpuSeconds, float64(load.writeCount)
	counters := maps.Clone(end.counters)
	for name, value := range start.counters {
		counters[name] -= min(value, counters[name])
	}
	return &ServerFigures{
		Cores:                 divideRounded(cpuSeconds, (load.end - load.start).Seconds()),
		SystemShare:           divideRounded(end.systemSeconds-start.systemSeconds, cpuSeconds),
		CPUPerWrite:           divideRounded(cpuSeconds*1e6, writeCount),
		CPUPerRequest:         divideRounded(cpuSeconds*1e6, writeCount+float64(load.readCount)),
		ProcessBytesPerWrite:  divideRounded(end.writtenBytes-start.writtenBytes, writeCount),
		DeviceBytesPerWrite:   divideRounded(float64(end.deviceBytes-start.deviceBytes), writeCount),
		PeakResidentBytes:     end.peakTotal,
		PeakNodeResidentBytes: end.peakProcess,
		Counters:              counters,
	}
}

func getOwnCPUTime() time.Duration {
	var own unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &own) // fails only on invalid arguments
	return time.Duration(own.Utime.Nano() + own.Stime.Nano())
}
