// Package frozenclock shows which messages two guarantees need if a clock may stop: the order of adds on one key, and a
// final read after an ambiguous commit. It has only tests.
//
// The models have no protocol. A process stores every event that it has had and every history that it has received, which is
// all that any protocol can know. It has no clock event, because a frozen clock has none. An action is safe only
// if it is safe in every execution in which the acting process has the same history.
package frozenclock
