# Releases

Date: 2027-01-04. Commit: b9c8233. Status: current.

**Problem.** The only way to get Tidewater was `go build`, whose binary dies at once on a processor without ADX, and
needs the builder's C library. Operators who distrust each other also need to know that they all run the same program.

| Question | Options | Choice |
|---|---|---|
| Old processors | Two binaries; or the BLS library's portable build, which holds both sets of routines and chooses at the start | The portable build. See below |
| The C library | Link to the system's; or link it in | Linked in, with Go's own resolver. The image then needs no base. The package has since gone back to the system's, [to load an HSM's library](hsm.md) |
| Packaging | GoReleaser, nFPM or Docker; or `dpkg-deb`, `tar` and `umoci` | The latter, which Debian ships and which need no daemon. It is one short script. The others were not tried |
| Restarting on upgrade | Debian's habit is to restart services | Never. Validators that upgrade unattended at the same hour would stop the network |

**The portable build costs nothing that I could measure.** `BenchmarkChecks` in `keys`, 200 checks on one core, alternating,
on a busy machine with ADX. Times are in microseconds.

| Check | ADX only | Portable |
|---|---|---|
| 20 of 30 | 1,077 · 1,078 · 1,186 | 1,133 · 1,174 · 1,189 |
| 670 of 960 | 1,600 · 1,595 · 1,363 | 1,554 · 1,605 · 1,730 |
| Eleven of 20 of 30, together | 5,367 · 5,285 · 5,390 | 5,490 · 4,916 · 5,273 |

The noise is about a tenth, so a smaller cost would not show.

**The check can fail.** I broke `scripts/release` in four ways, and `scripts/check-release` stopped at each.

| Broken | Caught by |
|---|---|
| No `-trimpath` | The two builds differ |
| No portable build | An illegal instruction on the emulated Opteron |
| The units name a wrong path | `systemd-analyze verify` |
| Linked dynamically | The image's entry point does not start |

**Not shown.** Both builds are made on one machine with one toolchain. The units are never started, and the image is
entered with `chroot`, not by a container runtime. Nothing is signed.
