package pacing

import (
	"os"
	"strconv"
)

func readNumber(name string) int { number, _ := strconv.Atoi(os.Getenv(name)); return number }

// These switches select the alternatives that journal/few-busy-links.md compares.
var (
	AcknowledgementInterval = readNumber("X_ACK")
	DisablesStray           = readNumber("X_NOSTRAY") > 0
	maxShift                = readNumber("X_MAXSHIFT")
)
