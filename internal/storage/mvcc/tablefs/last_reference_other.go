//go:build !linux

package tablefs

import "os"

func isLastReference(*os.File) bool { return false }
