# The TypeScript package

Date: 2027-01-05. Commit: 9605015. Status: current.

**The problem.** A processor that does not write Go had `curl` and an OpenAPI document. It had to get retries right by itself,
and could check a receipt only by running our binary. Nothing showed that [the formats](../docs/reference/formats.md) were enough
to verify one elsewhere, since their second reader is in Go and judges no forgery.

## Choices

| Question | Options | Choice, and why |
|---|---|---|
| What to generate | The whole client; only the types | Only the types, with `openapi-typescript`. A generated client sends each request once, and the value here is in the retries |
| Where the generated file lives | In git, with a check for drift; made by each build | Made by each build. It is 2,200 lines that would change with every sentence of the API's documentation. The price is that building needs Go |
| What a retry sends | Only the pending entries; the same bytes | The same bytes. Picking entries out can cut a chain of linked transfers, or join two, and a key that is logged costs a gateway only a lookup |
| Parsing a receipt | `JSON.parse`; a syntax tree | A tree, from `momoa`. `JSON.parse` keeps the last of two `amount` fields, and rounds a `u64`. One quota above 2^53 would have failed every receipt after its amendment |
| Checking what is in plain sight | Field by field; derive it all, and demand equality | Derive it, as the Go verifier does, so that a new field cannot go unchecked |
| Forgeries | Made in the package's tests; published | Published, in `cases.jsonl` (20 KB compressed). The telling ones need real signatures, and both verifiers then answer to one file |

**Two kinds of error.** The gateway promises that after a 4xx nothing of the request was submitted. That is true of one attempt, and
false of a call that retries: an answer is lost, the token is rotated, and the second attempt gets 401. A caller who took that
for "not paid" would pay again under a new key. So a call throws `Refusal` only if the gateway itself refused every attempt, and `InDoubt`
otherwise. A refused connection counts as doubt too, because `fetch` has no portable way to say that nothing was sent.

## Speed

The curves are `@noble/curves`, which needs no native code. These are two runs with 32 committees of 30, on Node.js 20 and a machine that was
busy with other work (a load of 66 and 112 on 32 cores).

| | Run 1 | Run 2 |
|---|---|---|
| A receipt, median of 21 | 93 ms | 94 ms |
| The 960 proofs of possession in genesis | 30.5 s | 29.0 s |
| The first receipt if those are skipped, which then decompresses the keys | 3.0 s | 3.0 s |

`tidewater verify` took 1.2 s for the same genesis and receipt. So the package suits disputes and samples, at about ten receipts a second
for each thread, and not a check of every payment. The proofs of possession are checked unless the caller says that they have been: a slow start is
noticed, and a rogue key is not. Checking them in one batch, and remembering seals that have passed, have not been tried.

## What the formats page lacked

Its encodings and hashes were right: every vector verified at the first run. The verifier was written with the Go code at hand as well,
so this was a comparison and not a blind test. The page lacked these, and now has them:

- The fields of `proof`, the widths in a path, and which structures JSON flattens.
- Which fields must be left out when they are empty. A receipt has only one form, so a verifier must know.
- That a `u64` is a JSON number that may pass 2^53, and that a reference may begin with a byte order mark, which JavaScript's decoder drops.
- What an amendment does with processors and auditors, the bounds of a threshold, and which of its rules a verifier may skip.
- The subgroup checks, a lapse's `entry`, and that a bundle's own signatures are only hashed.

## A wrong guess

I thought that changing, dropping and adding every field of six receipts, 2,325 mutants in all, would exercise every check. Then I
switched off each of the verifier's 58 checks in turn, and the tests noticed only 39. One changed field makes a receipt disagree
with itself, and the first check refuses it. A real forger changes the claim and the evidence together. No test needed the lapse's Merkle path,
nor the rule that ties a position to its run, without which a rejected transfer passes for the posted one sixteen places before it.
With such forgeries added, the tests notice 57. The last check only narrows a type, and the next line refuses the same input.
