package server

import (
	"os"
	"time"
)

func tune(name string, value time.Duration) time.Duration {
	if parsed, err := time.ParseDuration(os.Getenv(name)); err == nil {
		return parsed
	}
	return value
}
