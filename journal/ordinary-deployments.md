# What surrounds a process

Date: 2027-01-08. Commit: c7b185c. Status: current.

**Problem.** Every test had run on loopback addresses, with logs in files, keys that the process owned, and no proxy. Runs of real processes in
more usual surroundings found these faults at c7b185c.

| Surroundings | What happened |
|---|---|
| The log's reader leaves, or stalls | Validators and gateways died of SIGPIPE, which systemd takes for a clean end. A stalled reader stopped a validator's votes |
| The first of two name servers is silent | A restarted gateway and validator were still out after 60 s. A dial had 2.5 s, and the resolver moves on after 5 s |
| A key is root's, with mode 0440 | It was refused |
| A certificate is renewed | The old one was served until a restart |
| A gateway listens beyond loopback | It took tokens in the clear, with a warning. The console gave none |
| A disk is wiped | `node create` vouched again that the validator had never voted |
| nginx, with its defaults | No byte of a stream of events came in 50 s, and `Link` lost a prefix |
| An `EventSource` meets a stall | It took the 503 of its next attempt as final |
| A standby has a replaced key | No alert in seven minutes |
| Prometheus scrapes every minute | `LogStalled` paged on a healthy log |

**Logs.** Ignoring SIGPIPE would also keep `tidewater statement | head` from ending quietly, and does nothing for a stall. So logs go through a queue of 1 MiB
to a duplicate of the descriptor, on which Go reports a broken pipe as an error. Results on standard output still wait for their reader. The cost is that a crash can lose the lines of its last moment.

**DNS.** Three ways were weighed, and only the last was built.

| Way | With a dead first server |
|---|---|
| Leave the look-up out of the dial's deadline | 5 s for each name that is tried, so 20 s with three search domains. Status ports are given 3 to 10 s |
| Remember addresses | No help to a process that has just started, or to a command |
| After 250 ms, start a rival look-up that passes over the servers being waited for | 250 ms for each dead server and connection, whatever the search list, and no state |

Only the system's own look-up may say that a name does not exist, since a later server may be a public one. `TestServersThatHaveNames` has two dead servers of three,
each worth 30 s, and two search domains.

**Keys.** A group may read a key only if root owns the file and the reader cannot write it. Any other 0640 is more likely a slip than a mount. Kubernetes' default of 0644 is still refused.

**Certificates.** The files are read every second and compared by content, since times and inodes mean little behind links and mounts. Go takes a chain that is cut after its leaf as sound.
So a cut block is refused, and a pair counts only when two readings agree. A writer that stops for over a second exactly between two certificates still gets the short chain served until it goes on.

**`node create`.** Asking peers whether the log has begun would refuse a founder who is merely late, and says nothing in a blackout, which is when a second creation does harm. So a file outside `data_dir` records it.
Every start writes that file too, which covers validators that older programs created. It cannot help if it is lost with the disk.

**Long waits.** nginx gives up after 60 s, and a wait could be 120. An interim 102 cannot be sent over the HTTP/1.0 that nginx speaks, and blanks before the body would fix the status too early.
A proxy on loopback need leave no mark on a request, so the bound cannot be for proxies alone. Every wait now ends at 45 s, and the command line asks again for the rest of its own.

**`Link`.** No one text works both resolved as RFC 8288 says and appended to the gateway's address. The standard won, and programs that append must change.

**Alerts.** Longer windows would have made a short spike page. So each short rate falls back on the last two samples. The first new `LogStalled` took the most changes that any validator showed in a window that had two
of its samples. That was wrong: one that died in a blackout would have hidden it for minutes. `ValidatorLagging` had the same kind of fault as `LogStalled`: it compared heights that were scraped up to a minute apart.
