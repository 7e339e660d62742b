# Users' text stays text

Date: 2027-01-08. Commit: d082bf7. Status: current.

**The problem.** One reference with a NUL made PostgreSQL refuse a whole export, and stopped a payee's consumer of events. `=1+1` reached a spreadsheet as a formula. Such references are in logs already,
and a processor can bypass its gateway, so refusing them is not enough, and the ledger's rules cannot change.

**CSV.** Hexadecimal, percent signs or doubled backslashes would change ordinary text. Replacing characters cannot be undone. So a backslash is escaped only where it would be misread, and a formula gets the
usual apostrophe. Line feeds are escaped too, since psql ends its input at a line of `\.` even inside quotes. So is a semicolon before a formula, since a spreadsheet that splits at semicolons does not see our quotes.

**JSON.** `\u0000` is valid, and is what stopped the consumer. Escaping it inside the string would change other references for every reader. So events show `?`, and add `reference_hex` only then.
A return copies its payment's reference in that form, or it would be refused. U+FFFD would not fit in the 64 bytes. Receipts are evidence, and stay exact.

**Refusals.** Only NUL. Other control characters can be stored, and programs may use them as separators.

**Terminals.** References were quoted already, but JSON and XML passed U+009B and the overrides of direction, and names in a genesis or an error passed anything. All results and errors now go through one function.
Logs quote their values, the console's page sets only `textContent`, and no header has users' text.

**Traces.** The reader took a row that began with `#N/A` for a comment, and a file with bare carriage returns for one comment. Both were silent. Of 60 altered files, 13 gave the right rows; now 23 do, and the rest name their line and cause.
A row takes about 0.4 µs, against 0.3. Numbers with exponents stay refused, since a spreadsheet has rounded them.
