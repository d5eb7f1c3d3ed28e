package cli

import (
	"cmp"
	"log/slog"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/runtimeconfig"
)

func newNodeCommand() *cobra.Command {
	command := newCommandGroup("node", "Run, drain or decommission one node of a cluster")
	command.AddCommand(newNodeStartCommand(), newNodeDrainCommand(), newNodeDecommissionCommand(), newNodeActivateCommand(), newNodeAbandonCommand())
	return command
}

func newNodeStartCommand() *cobra.Command {
	var config server.Config
	var logLevel slog.Level
	var sharesCores bool
	command := &cobra.Command{
		Use:   "start",
		Short: "Run a node until SIGTERM or SIGINT",
		Long: `Run a node until SIGTERM or SIGINT.

A node with an empty data directory joins the cluster of the --join addresses.
If they have none yet, it waits for 'parakv init'.`,
		Example: "  parakv node start --data-directory data/a --listen 127.0.0.1:7401 --zone a --join 127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			command.Root().SetErr(&logQueue{output: command.ErrOrStderr()})
			config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: logLevel}))
			ignoreHangups(command.Context(), config.Logger)
			config.MaySelectCores = !sharesCores
			runtime.GOMAXPROCS(runtimeconfig.GetUsableCoreCount())
			memoryBytes := cmp.Or(config.MemoryBytes, runtimeconfig.ReadMemoryLimit())
			go runtimeconfig.ReserveHugeHeap(memoryBytes).Run(command.Context())
			running, err := server.Listen(config)
			if err != nil {
				return err
			}
			go runtimeconfig.SizeHeap(command.Context(), memoryBytes)
			return running.Run(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-directory", "", "directory of the node's store and log; created if absent")
	flags.StringVar(&config.Zone, "zone", "", "failure zone of the node; a cluster has three")
	flags.StringVar(&config.ListenAddress, "listen", server.DefaultListenAddress, "HOST:PORT for clients and other nodes")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "HOST:PORT at which others reach the node (default: --listen)")
	flags.StringSliceVar(&config.JoinAddresses, "join", nil, "HOST:PORT addresses of some nodes of the cluster, separated by commas")
	flags.StringVar(&config.HTTPListenAddress, "http-listen", server.DefaultHTTPListenAddress, "HOST:PORT for the status page, /metrics and /debug/pprof; the log shows the chosen port")
	flags.StringVar(&config.TLSDirectory, tlsDirectoryFlag, "", "`directory` with the node's ca.crt, tls.crt and tls.key; every connection then needs a certificate")
	flags.BoolVar(&config.HTTPTLS, "http-tls", false, "require TLS and a client certificate on --http-listen too; without it, a node with TLS serves only /metrics, /healthz and /readyz there")
	flags.StringVar(&config.AuditLogPath, "audit-log", "", "`file` for administrative actions and denials (default with TLS: audit.log in the data directory)")
	flags.BoolVar(&config.Insecure, "insecure", false, "permit addresses other than loopback without TLS or authentication")
	flags.IntVar(&config.ShardCount, "shards", 0, "number of event loops (default: one per 2 usable cores, at most 4)")
	flags.IntSliceVar(&config.LoopCores, "loop-cores", nil, "a dedicated core for each event loop, separated by commas; sets --shards (Linux)")
	flags.BoolVar(&sharesCores, "share-cores", false, "do not select dedicated cores for the event loops; for a machine with other work")
	flags.DurationVar(&config.SpinTime, "spin-time", 0, "how long an event loop polls after an event before it sleeps (default: 1ms, only while busy on a dedicated core)")
	flags.DurationVar(&config.BatchInterval, "batch-interval", 0, "time between the batches of a busy coordinator (default: up to 32ms, by the measured queueing)")
	flags.Uint64Var(&config.MemoryBytes, "memory-bytes", 0, "memory from which the sizes of the caches derive (default: that of the machine or cgroup)")
	flags.Int64Var(&config.CacheBytes, "cache-bytes", 0, "size limit of the block cache and the tables' filters together; the key filter and the version cache then add up to 3/4 as much (default: from --memory-bytes)")
	flags.Uint64Var(&config.MemtableBytes, "memtable-bytes", 0, "size by which the write buffer is flushed (default: 1/16 of --memory-bytes, at most 128 MiB)")
	flags.BoolVar(&config.DisablesCompression, "disable-compression", false, "write tables without compression, which needs less CPU and more disk")
	flags.DurationVar(&config.ZoneDelay, "zone-delay", 0, "for tests: one-way delay on every link to another zone")
	flags.DurationVar(&config.ZoneJitter, "zone-jitter", 0, "for tests: upper bound of a random extra delay to another zone")
	flags.BoolVar(&config.EnableFaultInjection, "enable-fault-injection", false, "for tests: accept Admin.SetFaults")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "lowest logged `level`: debug, info, warn or error")
	cobra.CheckErr(command.MarkFlagRequired("data-directory"))
	cobra.CheckErr(command.MarkFlagRequired("zone"))
	return command
}
