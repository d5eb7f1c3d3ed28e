//go:build !race

package testcheck

// IsRaceDetectorEnabled is set in a build with -race.
const IsRaceDetectorEnabled = false
