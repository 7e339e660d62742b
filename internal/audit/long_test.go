//go:build long

package audit

func init() { everyByte = true }
