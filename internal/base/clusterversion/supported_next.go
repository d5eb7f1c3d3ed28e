//go:build nextversion

package clusterversion

// The build tag nextversion makes a stand-in for the next release, for tests of upgrades. It gains a real
// cluster nothing, and no release opens data that it has finalized (journal/operations/cluster-version.md).
const maxSupported = Version(Rehearsal)
