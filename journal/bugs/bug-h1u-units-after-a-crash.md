# H1u: systemd did not restart a process that had crashed

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester suspected it from the units. A gateway that was made to crash with SIGABRT exited with 2, which all three units list in `RestartPreventExitStatus`.
No input is known to cause a panic, but the runtime ends in the same way when it can get no more memory or threads. The units were not run under systemd.

**Cause.** Go's exit code for a crash is the one that the program uses for a refused configuration.

**Fix.** The units set `GOTRACEBACK=crash`, so that a crash ends by a signal, and `LimitCORE=0`, since a core file would hold keys.
Restarting after code 2 was rejected: a wrong PIN would then be tried until the HSM locked.

**Test.** `TestUnitsRestartAfterACrash`.

**Cost.** A crash prints the stacks of all goroutines.

**Tried by another.** An independent tester sent SIGABRT, SIGSEGV and SIGQUIT to a validator, a gateway and a console, with the units' `GOTRACEBACK` and limit on core files. Each ended by SIGABRT at once.
SIGTERM still gave 0, and a missing configuration 2. Nothing was found. This too was without systemd.
