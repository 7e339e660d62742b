# 1046: an import could not read a backup on read-only media

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** With a backup in a squashfs image, `node import` took nothing, and said `the file cannot be made durable`.

**Cause.** The store syncs each file before it first reads it, and did that to a source too.

**Fix.** A source is only read. Its blocks are proved, and written again anyway.

**Test.** `TestAnImportSyncsNothingOfItsSource` fails without it.

**Cost.** Not measured.
