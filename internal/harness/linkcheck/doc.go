// Package linkcheck tests that each link in a Markdown file, and each document that a comment or a message
// cites, names an existing file and heading. It opens no URL. It also tests that each page is in an index, and
// that the known issues and the tests that the manual cites match the code. To check the links of another
// tree, such as a release archive:
//
//	go test ./internal/harness/linkcheck -root DIRECTORY
package linkcheck
