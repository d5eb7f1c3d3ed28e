// Package forwarding passes a request to the node that its transaction ID names.
//
// Only that node may run the transaction, because it alone knows whether the ID was used. A
// load balancer, however, sends CreateTransactionId and the commit to different nodes.
//
// Invariants:
//
//  1. The receiver of a request never forwards it again. To the coordinator it is
//     one more delivery of the ID, which it runs at most once.
//  2. The coordinator's response reaches the client unchanged.
//  3. Without that response, the request is rejected like any other with a foreign ID: the error
//     is definite only if the record's group reports the ID as aborted. A committed ID is
//     ambiguous, because the commit may be that of another batch with the same ID.
//  4. That ambiguous error waits while the coordinator is reachable and still runs the request.
//     The request is sent again to find that out, so a lost response costs one round trip.
//
// A Forwarder belongs to one event loop.
package forwarding
