# 651: a webhook with a new URL lost its cursor in a new container

Date: 2027-01-09. Commit: d79a3ef. Status: superseded by [a cursor is its receiver's](../a-cursor-is-its-receivers.md).

**Found by** a model that read the fix of [241](bug-241-webhook-skipped-events.md). A new `url` needs a restart, and a container gets a new name with each.
The webhook then sent all events again or, with a horizon, stopped. e0575b3's guide promises that it goes on.

**Cause.** Another name of the machine was taken for a sign of a snapshot.

**Fix.** On Linux the cursor also notes the kernel's boot ID, with the folder's device and path. If those and the inode are the same, it is the very same folder, under any name.

**Test.** `TestACursorFollowsItsReceiverInAContainerWithANewName`, which failed without the fix.

**Cost.** A machine that is cloned with its running kernel, and renamed without a restart, now counts as the exact clone of 241. A new name, a new URL and a reboot together still repeat the events.
