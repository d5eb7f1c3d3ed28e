// Command parakv runs nodes, local clusters, benchmarks and data commands.
package main

import (
	"os"

	"github.com/lemonfield-pay/parakv/internal/cli"
)

func main() {
	os.Exit(cli.RunMain())
}
