# D4a: a rotation left the old key in a linked or mounted key file

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester suspected it from the code, and real processes confirmed it. With a symbolic link as `--key-file`, `rotate-key` succeeded, but replaced the link.
Its target, which backups and other gateways read, kept the dead key. With a file that was mounted by itself, the rotation was logged and the rename then failed with "device or resource busy".
The only copy of the new key lay beside the mount, in a folder that a container loses when it is replaced.

**Cause.** A rename replaces a name, and not what the name leads to.

**Fix.** The gateway follows links when it starts, so all of a rotation's files and its lock lie beside the target. Before it makes a key, it tries a hard link to the key file, and
refuses the rotation if that would cross a mount. Writing into a mounted file was rejected, since a crash could tear it.

**Tests.** `TestARotationReplacesTheFileThatALinkNames` on real processes, and `TestAKeyFileThatIsMountedByItselfIsNotRotated`, which is skipped where the system allows no private mounts.

**Cost.** The target's folder must be writable, and a link that is pointed elsewhere takes a restart. Finish a rotation through a link before upgrading, or move its `.next-` and `.from-` files beside the target, under its name.

**Tried by another.** An independent tester rotated a key eight times through a chain of two relative links, with a standby on the target, and killed the gateway at various moments in seven of them.
Each time the target had the new key, the link stayed, no stray key was left, and payments went on. A file that was mounted by itself was refused, also when read-only or behind a link. Nothing was found. No HSM was tried.
