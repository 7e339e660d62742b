package main

// Go's monitor thread wakes every 20 µs for a while whenever a process has been idle, which a validator is
// many times in each round. On a shared machine those wake-ups were most of all context switches. With half
// a millisecond of timer slack it sleeps that long instead, and no timeout of ours is finer.
//
// Threads inherit their slack, and the monitor starts before any Go code, so this must run before the runtime.

// #include <sys/prctl.h>
// __attribute__((constructor)) static void relax_timers(void) { prctl(PR_SET_TIMERSLACK, 500000UL); }
import "C"
