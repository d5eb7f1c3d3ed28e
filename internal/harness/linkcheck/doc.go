// Package linkcheck tests that each link in a Markdown file, and each document that a comment or a message
// cites, names an existing file and heading. It opens no URL. To check another tree, such as a release archive:
//
//	go test ./internal/harness/linkcheck -root DIRECTORY
package linkcheck
