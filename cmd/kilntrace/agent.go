package main

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"kilntrace/internal/agent"
	"kilntrace/internal/agent/spool"
	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
)

// liveAgentThreadCount bounds the CPU that capturing takes from the application, and saves the runtime
// from waking a garbage collection worker on every core (journal/agent.md).
const liveAgentThreadCount = 1

// liveAgentBallastSize is untouched memory that counts as live heap, so that garbage is collected less often.
const liveAgentBallastSize = 6 << 20

// liveAgentMemoryLimit makes the garbage collector keep a live agent within the 256 MiB of its unit, which also holds the
// rings. The index of the spool adds one part in spoolIndexDivisor of its size.
const (
	liveAgentMemoryLimit = 96 << 20
	spoolIndexDivisor    = 50
)

// mirrorMemoryLimit replaces liveAgentMemoryLimit for a mirror port.
const mirrorMemoryLimit = 144 << 20

type agentFlags struct {
	tapName, deploymentPath           string
	host, readPath, spoolDirectory    string
	credentialsPath, metricsAddress   string
	spoolSize, bufferSize, uploadRate string
	collectors, ports                 []string
	connectTimeout, flushTimeout      time.Duration
	skipsHostCheck                    bool
	tap                               capture.TapOptions
	log                               logFlags
}

func newAgentCommand() *cobra.Command {
	var options agentFlags
	command := &cobra.Command{
		Use:   "agent (--host NAME | --tap NAME --deployment FILE) --collectors ADDRESS,... --spool-dir DIR (--interface NAME | --read FILE)",
		Short: "Capture the packets of a host or a mirror port, or read them from files, and upload them to the collectors",
		Example: `  kilntrace agent --host ctl-001 --collectors 127.0.0.1:7400 --spool-dir spool --interface eth0 --ports 7000-7063
  kilntrace agent --host ctl-001 --collectors 127.0.0.1:7400 --read ctl-001.pcap
  kilntrace agent --tap switch-03 --deployment deployment.yaml --collectors 127.0.0.1:7400 --spool-dir spool --interface eth1`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runAgent(command) },
	}
	flags := command.Flags()
	flags.StringVar(&options.host, "host", "", "`NAME` of this host in the deployment")
	flags.StringVar(&options.tapName, "tap", "", "`NAME` of a mirror port under taps in the deployment, instead of --host")
	flags.StringVar(&options.deploymentPath, "deployment", "", "with --tap, the `FILE` that lists its hosts and their addresses")
	flags.StringSliceVar(&options.collectors, "collectors", nil, "`ADDRESS`es (HOST:PORT) of some collectors; the agent learns the others")
	flags.StringVar(&options.spoolDirectory, "spool-dir", "", "`DIR` for unacknowledged segments; unused with --read")
	flags.StringSliceVar(&options.tap.Interfaces, "interface", nil, "`NAME` of a network interface to capture; repeat it for several")
	flags.StringVar(&options.readPath, "read", "", "upload this capture `FILE`, or directory of rotated files, and exit")
	flags.BoolVar(&options.skipsHostCheck, "force", false,
		"with --read, upload a capture that the published model does not attribute to --host, or whose coverage needs a model")
	flags.StringSliceVar(&options.ports, "ports", nil,
		"capture only these TCP and UDP `PORTS`, such as 7000-7063,7100 (default: all traffic)")
	flags.BoolVar(&options.tap.Promiscuous, "promiscuous", false, "also capture frames addressed to other hosts; --tap implies it")
	flags.StringVar(&options.spoolSize, "spool-size", "1GiB", "`SIZE` limit of the spool; when it is full, new packets are dropped")
	flags.StringVar(&options.bufferSize, "buffer-size", "", "`SIZE` of the kernel's packet ring for each interface (default: 16MiB, or 48MiB with --tap)")
	flags.StringVar(&options.uploadRate, "upload-rate", "",
		"limit of the uploaded `SIZE` per second; 0 is unlimited (default: 10MB, 100MB with --tap, or 0 with --read)")
	flags.DurationVar(&options.flushTimeout, "flush-timeout", 3*time.Second, "how long to continue uploading after SIGINT or SIGTERM")
	flags.DurationVar(&options.connectTimeout, "connect-timeout", 0,
		"with --read, fail if no collector has ever responded after this long (default: no limit)")
	flags.StringVar(&options.metricsAddress, "metrics-listen", "", "loopback `ADDRESS` at which to serve Prometheus metrics")
	options.log.registerFlags(command)
	addCredentialsFlag(command, &options.credentialsPath)
	cobra.CheckErr(command.MarkFlagRequired("collectors"))
	command.MarkFlagsOneRequired("host", "tap")
	command.MarkFlagsMutuallyExclusive("host", "tap")
	command.MarkFlagsRequiredTogether("tap", "deployment")
	command.MarkFlagsOneRequired("interface", "read")
	command.MarkFlagsMutuallyExclusive("interface", "read")
	command.MarkFlagsMutuallyExclusive("ports", "read")
	return command
}

func (f *agentFlags) runAgent(command *cobra.Command) (err error) {
	config := agent.Config{Host: cmp.Or(f.host, f.tapName)}
	if f.deploymentPath != "" {
		if config.Mirror, err = f.loadMirror(); err != nil {
			return err
		}
	}
	if config.Logger, err = f.log.newLogger(command.ErrOrStderr()); err != nil {
		return err
	}
	if config.UploadRate, err = f.parseUploadRate(); err != nil {
		return err
	}
	identity, err := credentials.Load(f.credentialsPath)
	if err != nil {
		return err
	}
	uploader, err := api.NewUploader(f.collectors, identity)
	if err != nil {
		return err
	}
	defer uploader.Close()
	registry := prometheus.NewRegistry()
	config.Uploader, config.Metrics = uploader, registry
	if f.metricsAddress != "" {
		server, err := startMetricsServer(f.metricsAddress, registry)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	if f.readPath != "" {
		return f.importFiles(command, config, uploader)
	}
	return f.captureInterface(command.Context(), config, uploader)
}

func (f *agentFlags) loadMirror() (*capture.Mirror, error) {
	site, err := deployment.Load(f.deploymentPath)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, mirror := range site.ListMirrors() {
		if names = append(names, mirror.Name); mirror.Name == f.tapName {
			return &mirror, nil
		}
	}
	return nil, input.Errorf("--tap %q is not among the taps of %s, which are %v", f.tapName, f.deploymentPath, names)
}

func (f *agentFlags) parseUploadRate() (int, error) {
	defaultRate := "10MB"
	if f.readPath != "" {
		defaultRate = "0"
	} else if f.tapName != "" {
		defaultRate = "100MB"
	}
	uploadRate, err := parseSize("--upload-rate", cmp.Or(f.uploadRate, defaultRate))
	return int(uploadRate), err
}

func startMetricsServer(address string, registry *prometheus.Registry) (*http.Server, error) {
	if !credentials.IsLoopback(address) {
		return nil, input.Errorf("--metrics-listen %q is not a loopback address; the endpoint has no access control", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, input.ClassifySystemError("--metrics-listen", err)
	}
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	server := &http.Server{Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), ReadHeaderTimeout: 10 * time.Second}
	go server.Serve(listener) // returns when the server is closed
	return server, nil
}

func (f *agentFlags) importFiles(command *cobra.Command, config agent.Config, uploader *api.Uploader) error {
	recording, err := capture.OpenRecording(f.readPath)
	if err != nil {
		return err
	}
	defer recording.Close()
	progress := cli.NewProgressBar(command.ErrOrStderr(), "uploading packets", int64(recording.PacketCount()))
	importConfig := agent.ImportConfig{
		Config:         config,
		ConnectTimeout: f.connectTimeout,
		OnProgress:     func(packetCount int) { _ = progress.Add(packetCount) },
		DescribeHost:   uploader.DescribeHost,
		SkipsHostCheck: f.skipsHostCheck,
	}
	return agent.Import(command.Context(), recording, importConfig)
}

func (f *agentFlags) captureInterface(ctx context.Context, config agent.Config, uploader *api.Uploader) error {
	if f.spoolDirectory == "" {
		return input.Errorf("--spool-dir is required with --interface")
	}
	defaultBufferSize, memoryLimit := "16MiB", int64(liveAgentMemoryLimit)
	if config.Mirror != nil {
		defaultBufferSize, memoryLimit, f.tap.Promiscuous = "48MiB", mirrorMemoryLimit, true
	}
	spoolSize, spoolError := parseSize("--spool-size", f.spoolSize)
	bufferSize, bufferError := parseSize("--buffer-size", cmp.Or(f.bufferSize, defaultBufferSize))
	ports, portsError := capture.ParsePortRanges(f.ports)
	if err := cmp.Or(spoolError, bufferError, portsError); err != nil {
		return err
	}
	runtime.GOMAXPROCS(liveAgentThreadCount)
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), memoryLimit+spoolSize/spoolIndexDivisor))
	defer runtime.KeepAlive(make([]byte, liveAgentBallastSize))
	f.tap.BufferSize, f.tap.Filter.Ports = int(bufferSize), ports
	directory, err := spool.LockDirectory(f.spoolDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	uploader.PersistBinding(directory)
	segments, err := spool.Open(directory, spool.Options{Host: config.Host, MaxSize: spoolSize, Logger: config.Logger})
	if err != nil {
		return err
	}
	defer segments.Close()
	tap, err := capture.OpenTap(f.tap)
	if err != nil {
		return err
	}
	defer tap.Close()
	archive := directory.OpenArchive(spoolSize)
	archive.SeparatesHosts = config.Mirror != nil
	return agent.Capture(ctx, agent.CaptureConfig{
		Config:       config,
		Tap:          tap,
		Filter:       f.tap.Filter,
		Spool:        segments,
		Archive:      archive,
		FlushTimeout: f.flushTimeout,
	})
}
