// Package nowait reads and writes descriptors that never block, such as the sockets and pipes in Go's poller.
//
// The scheduler need not hear of such calls. Telling it wakes Go's monitor thread, which then wakes itself every half a
// millisecond for as long as there is work, and may hand the only thread's work to another.
package nowait
