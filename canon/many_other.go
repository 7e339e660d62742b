//go:build !amd64 || purego

package canon

// sumSideBySide leaves every message to the standard library.
func sumSideBySide(_ []Hash, _ []byte, messages []message) (left []message) { return messages }
