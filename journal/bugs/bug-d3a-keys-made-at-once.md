# D3a: parallel runs of `keygen` lost entries of the descriptor

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester suspected it from the code. Twenty runs in one folder all exited with 0, and the descriptor had eleven members.

**Cause.** Each read the descriptor, made its key, and wrote the descriptor back, without a lock.

**Fix.** A run holds a lock beside the descriptor from before it reads until it has written. A descriptor that is a symbolic link is followed, as in [D4a](bug-d4a-a-linked-or-mounted-key-file.md).

**Test.** `TestKeysThatAreMadeAtOnceAreAllDescribed`.

**Cost.** An empty file, the descriptor's name with `.lock`, stays in the folder.

**Tried by another.** An independent tester ran forty at once in one folder, and forty more of which half went through a link. Every member was described, and of ten runs with one name, one succeeded.
A link whose target was yet to be made was replaced by the descriptor, though no member was lost. That is now refused (`TestALinkToNoDescriptorIsNotReplaced`).
At `aae8078` a second tester tried links that dangle, loop, or lead to a folder or to a link that dangles: each was refused before a key was made. Thirty runs at once, through one link or two, were all described.
