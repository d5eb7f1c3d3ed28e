package pacing

import (
	"os"
	"strconv"
)

func readNumber(name string) int { number, _ := strconv.Atoi(os.Getenv(name)); return number }

// These switches select the alternatives that journal/few-busy-links.md compares.
var (
	AlignsByClusterTime = readNumber("X_HLC") > 0
	DisablesMerge       = readNumber("X_NOMERGE") > 0
	LimitsDuplicates    = readNumber("X_DUP") > 0
)
