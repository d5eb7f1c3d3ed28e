package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const initRetryInterval = 50 * time.Millisecond

type initFlags struct {
	endpoints                                       []string
	rangeCount, groupCount, nodeCount               uint32
	splitKeysPath                                   string
	encoding                                        byteEncoding
	historyRetention, outcomeRetention, repairDelay time.Duration
	timeout                                         time.Duration
	json                                            bool
}

// initResult is the JSON output of `init`.
type initResult struct {
	ClusterID  string `json:"cluster_id"`
	NodeCount  uint32 `json:"node_count"`
	RangeCount uint32 `json:"range_count"`
	GroupCount uint32 `json:"group_count"`
}

func newInitCommand() *cobra.Command {
	f := &initFlags{encoding: encodingText}
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster from the waiting nodes",
		Long: `Create a cluster from the nodes that were started with 'parakv node start',
and wait until every range serves. The nodes must be in exactly three zones.`,
		Example: "  parakv init --endpoints 127.0.0.1:7401 --ranges 1000",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runInit(command, f) },
	}
	flags := command.Flags()
	flags.StringSliceVar(&f.endpoints, "endpoints", nil, "HOST:PORT addresses of any waiting nodes, separated by commas")
	flags.Uint32Var(&f.rangeCount, "ranges", 0, "number of ranges, split evenly by the first 4 key bytes")
	flags.StringVar(&f.splitKeysPath, "split-keys", "", "`file` with the first key of a range on each line, or - for standard input")
	flags.Var(&f.encoding, "encoding", "form of the split keys: text, hex or base64")
	flags.Uint32Var(&f.groupCount, "groups", 0, "number of Raft groups (default: derived from the node count)")
	flags.Uint32Var(&f.nodeCount, "nodes", 0, "wait for this many nodes (default: wait for every --join address)")
	flags.DurationVar(&f.historyRetention, "history-retention", time.Hour, "how long past versions stay readable")
	flags.DurationVar(&f.outcomeRetention, "outcome-retention", 24*time.Hour, "how long the outcome of a transaction stays known")
	flags.DurationVar(&f.repairDelay, "repair-delay", 5*time.Minute, "how long a node is unreachable before its replicas are rebuilt")
	flags.DurationVar(&f.timeout, "timeout", time.Minute, "limit for the wait for nodes, and again for the wait for ranges")
	addJSONResultFlag(command, &f.json)
	cobra.CheckErr(command.MarkFlagRequired("endpoints"))
	command.MarkFlagsMutuallyExclusive("ranges", "split-keys")
	return command
}

func runInit(command *cobra.Command, f *initFlags) error {
	request, err := f.buildRequest(command)
	if err != nil {
		return err
	}
	pool, err := newAdminPool(command)
	if err != nil {
		return err
	}
	defer pool.Close()
	progress := newProgressDisplay(command.ErrOrStderr())
	defer progress.clearProgress()

	progress.showProgress("waiting for nodes", 0, 0)
	ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
	defer cancel()
	response, err := sendInitialize(ctx, pool, f.endpoints, request)
	if err != nil {
		return err
	}
	result := initResult{parakvv1.FormatClusterID(response.ClusterId), response.NodeCount, response.RangeCount, response.GroupCount}

	ctx, cancel = context.WithTimeout(command.Context(), f.timeout)
	defer cancel()
	if err := pool.WaitUntilServing(ctx, response.Addresses, func(leasedRangeCount, rangeCount int) {
		progress.showProgress("electing leaseholders", leasedRangeCount, rangeCount)
	}); err != nil {
		return fmt.Errorf("cluster_id=%s was created but does not serve yet; see 'parakv status': %w", result.ClusterID, err)
	}
	progress.clearProgress()
	if f.json {
		return json.NewEncoder(command.OutOrStdout()).Encode(result)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Created cluster %s: %d nodes, %d ranges, %d groups.\n",
		result.ClusterID, result.NodeCount, result.RangeCount, result.GroupCount)
	return err
}

func (f *initFlags) buildRequest(command *cobra.Command) (*parakvv1.InitializeRequest, error) {
	if min(f.historyRetention, f.outcomeRetention, f.repairDelay, f.timeout) < time.Millisecond {
		return nil, fmt.Errorf("--history-retention=%v, --outcome-retention=%v, --repair-delay=%v and --timeout=%v must each be at least 1ms",
			f.historyRetention, f.outcomeRetention, f.repairDelay, f.timeout)
	}
	if len(f.endpoints) == 0 {
		return nil, errors.New("--endpoints is empty")
	}
	request := &parakvv1.InitializeRequest{
		RangeCount:                   f.rangeCount,
		GroupCount:                   f.groupCount,
		NodeCount:                    f.nodeCount,
		HistoryRetentionMicroseconds: uint64(f.historyRetention.Microseconds()),
		OutcomeRetentionMicroseconds: uint64(f.outcomeRetention.Microseconds()),
		RepairDelayMicroseconds:      uint64(f.repairDelay.Microseconds()),
	}
	if f.splitKeysPath == "" {
		if f.rangeCount == 0 {
			return nil, errors.New("pass --ranges with a count above 0, or --split-keys")
		}
		return request, nil
	}
	var err error
	request.SplitKeys, err = readInputFile(command, f.splitKeysPath, func(input io.Reader) ([][]byte, error) { return parseSplitKeys(input, f.encoding) })
	if err != nil {
		return nil, fmt.Errorf("--split-keys=%s: %w", f.splitKeysPath, err)
	}
	if requestBytes := request.SizeVT(); requestBytes > parakvv1.MaxMessageBytes {
		return nil, fmt.Errorf("--split-keys=%s: request_bytes=%d exceeds max_message_bytes=%d; use fewer or shorter keys", f.splitKeysPath, requestBytes, parakvv1.MaxMessageBytes)
	}
	return request, nil
}

// sendInitialize tries the endpoints in turn while they are unreachable. A
// repeated attempt cannot create a second cluster.
func sendInitialize(ctx context.Context, pool *adminclient.Pool, endpoints []string, request *parakvv1.InitializeRequest) (*parakvv1.InitializeResponse, error) {
	for attempt := 0; ; attempt++ {
		endpoint := endpoints[attempt%len(endpoints)]
		connection, err := pool.GetConnection(endpoint)
		if err != nil {
			return nil, err
		}
		response, err := parakvv1.NewAdminClient(connection).Initialize(ctx, request)
		if err == nil {
			return response, nil
		}
		if status.Code(err) != codes.Unavailable || timers.SleepFor(ctx, initRetryInterval) != nil {
			return nil, fmt.Errorf("init through endpoint=%s: %s", endpoint, status.Convert(err).Message())
		}
	}
}
