// Package hazards holds scripted tests of the protocol's races. Each runs
// production nodes in the simulation, forces one sequence by holding, dropping or
// replaying messages, checks that the sequence took place, and checks the result.
// README.md lists them.
//
// cluster_test.go has the layout and the faults, client_test.go the requests, and
// messages_test.go the interception and every mention of a message kind.
package hazards
