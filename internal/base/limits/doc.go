// Package limits derives the size limit of each internal message and record from
// the limits of the API, so that no layer rejects what the layer above it has
// accepted. It has only constants.
package limits
