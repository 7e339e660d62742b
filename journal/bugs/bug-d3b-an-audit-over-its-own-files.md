# D3b: an audit wrote over the seals of its own input

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** `audit --file x --raw x.seals` emptied the seals that it was about to read. An independent tester of the operator's tools found it.
In the same way an export could replace the key, genesis or the saved progress, and `--file y.state --history y` deleted its input.

**Cause.** The command compared only the names on its command line. An audit also reads and writes files whose names it derives: seals, the notes beside exports, and those in `--state`.

**Fix.** Before it touches anything, an audit lists all that it will write or delete. It refuses if one of them is another, or an input, its seals, genesis, the key, or a file to which the report is redirected.
Files are compared by identity, so links do not matter. One that is yet to be made is known by the nearest folder that exists, after links that dangle have been followed. A terminal and `/dev/null` are exempt.
An independent tester of this fix got past it with `--state new --raw new/../x`, since the name leads nowhere until the audit has made `new`. The resolved name is now looked up too.

**Test.** `TestAnAuditWritesOverNothingThatItUses`.

**Cost.** Two exports can no longer share one pipe. A link that is changed after the check is not noticed.

**Tried by another.** Hard links, symbolic links, links that dangle, notes, seals, files of `--state` and a redirected report were all refused, and the inputs were unchanged. That tester found the name above, which bb315eb refuses.
An export can still replace the `progress` of another audit, whose folder this one does not know.

**Tried by another.** With bb315eb, 19 names that reach an input or a file of `--state` through a folder that is yet to be made, also by links, `//` and `/proc/self/cwd`, were all refused, and the raw log was unchanged.

**Another audit's folder.** That last gap was real: `--history saved/progress` destroyed the work of the audit in `saved`, with no error. A folder that has `lock` and `keys` is now taken for an audit's,
and no export may have the name of one of its own files, or be a symbolic link to one. `TestAnExportCannotReplaceWhatAnotherAuditHasSaved` fails without that. A hard link from outside that folder is not noticed.
The other audit then refuses its damaged progress.

**Tried by another.** At 0c9646c, ten exports that led to a file of another audit's folder were refused, and that folder was unchanged. They went through links to it and to its keys, a dangling link, a folder yet to be made, and `/proc/self/cwd`.
`--state` was not checked in that way: `--state saved/progress.new` was accepted, and the first audit could then not save. It [now is](../whole-exports.md).
