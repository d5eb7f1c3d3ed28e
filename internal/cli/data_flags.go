package cli

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

// dataFlags are the flags that every data command takes.
type dataFlags struct {
	endpoints []string
	zone      string
	timeout   time.Duration
	json      bool
	encoding  byteEncoding
}

func addDataFlags(command *cobra.Command) *dataFlags {
	f := addConnectionFlags(command, parakvv1.DefaultRequestTimeout)
	f.addJSONFlag(command)
	f.addEncodingFlag(command)
	return f
}

func addConnectionFlags(command *cobra.Command, defaultTimeout time.Duration) *dataFlags {
	f := &dataFlags{encoding: encodingText}
	flags := command.Flags()
	addEndpointsFlag(command, &f.endpoints)
	flags.StringVar(&f.zone, "zone", "", "zone whose nodes are preferred")
	flags.DurationVar(&f.timeout, "timeout", defaultTimeout, "limit for connecting and for each request, retries included")
	return f
}

func (f *dataFlags) addJSONFlag(command *cobra.Command) {
	command.Flags().BoolVar(&f.json, "json", false, "print one JSON object per line")
}

func (f *dataFlags) addEncodingFlag(command *cobra.Command) {
	command.Flags().Var(&f.encoding, "encoding", "form of keys and values in input and output: text, hex or base64")
}

func (f *dataFlags) buildClientConfig(command *cobra.Command) client.Config {
	// An endpoint may be a gRPC load balancer, which cannot forward the direct stream.
	return client.Config{Endpoints: f.endpoints, Zone: f.zone, RequestTimeout: f.timeout, TLSDirectory: getTLSDirectory(command), DisableDirectStream: true}
}

// runWithClient connects, calls run and flushes what it printed.
func (f *dataFlags) runWithClient(command *cobra.Command, run func(context.Context, *client.DB, *dataPrinter) error) error {
	db, err := client.Connect(command.Context(), f.buildClientConfig(command))
	if err != nil {
		return err
	}
	defer db.Close()
	printer := newDataPrinter(command.OutOrStdout(), f)
	err = run(command.Context(), db, printer)
	return cmp.Or(printer.output.Flush(), err)
}
