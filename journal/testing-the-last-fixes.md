# The last fixes, as a tester met them

Date: 2027-01-10. Commit: b86cece8. Status: current.

A model that wrote none of them read the fixes and tried some. It used no real processes.

- **Mended:** a checkpoint whose file was cut inside its last written chunk still counted as complete, since only headers were read back. Chunks written before a cut are now read whole.
- [Shared old blocks](clients-that-start-together.md) held. Under the race detector, 60 followers got 14,676 updates, each equal to one made from a block of its own, while 3,368 waits were cancelled.
- Of 31 cells with a comma, `R 12,50`, `EUR-12,50`, `€+12,50`, `=12,50` and `’12,50` pay 50 under `reference,amount`. That takes a row that leaves out its reference's cell.
- A lying leader can take three quarters off a voter's lead on its own clock in one slow height. By reading, that is no more than many quick heights allowed, and one honest header undoes it. No liar was written for it.
- The race stage's pattern misses eight tests that enter a bubble through a helper: seven of `bench`, and `TestASampleOfFailedCalls`. They still get several threads.
  Those that it finds no longer run the product's code for several threads under the detector.
