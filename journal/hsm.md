# Keys in an HSM

Date: 2027-01-05. Commit: fc2c4d6. Status: current.

**Problem.** Every key was a file, and a copy of a processor's file is its money. Banks' rules ask for long-term keys that
cannot be copied. Reading the code showed where such a key signs: descriptors, approvals, rotations, the grant of a
generation, and the TLS handshake of every connection to a validator. It never signs a bundle, so an HSM's speed does not matter.
`BenchmarkSign` in `internal/runtime/hsm` takes 420 to 460 µs through SoftHSM, with the search for the key and the check of the
result, and 24 µs in memory.

| Question | Options | Choice |
|---|---|---|
| What the client library knows | PKCS#11 itself; or an interface | `keys.Signer`, with two methods. The library links nothing new, and a cloud's key service fits too |
| Where the URI goes | A new flag on each command; or in the key file, in place of the seed | The file. The gateway's rotation already survives crashes by renaming key files, and now does so unchanged. Flags also take a bare URI, which cannot be rotated |
| The static binary cannot load a library | Link all dynamically, and give the image a base; a helper process, as OpenSSH has; or link only the Debian package dynamically | The last: one more link in the release. A helper would contain a vendor's crash, but is a second program and a protocol, and a gateway that crashes loses nothing |
| The pure writer needs a grant | An effect and an answer, with a state between them; or a call that may fail, as its index on disk is | The call. It is made only while the writer cannot write anyway. Reads wait for it too: 5 s at most, and once, since a stuck HSM then fails at once |
| A lost connection | Tell vendors' error codes apart; or start the library afresh after any error | Afresh. One HSM to test on cannot show which codes the others use |
| A refused PIN | Retry as for any error; or never, until the file changes | Never. A gateway dials many validators, and would lock the token within a second |

**Signatures must be deterministic.** A rotation that is repeated after a crash has to be the same entry. RFC 8032 promises that,
but an HSM might add noise against side channels, so opening a key signs twice and compares. Every signature is also verified before it is
used: a faulty one beside a sound one of the same message can reveal the key.

**What I got wrong.** At first only signing tried again after a dead session. A test that made a key after the library had been shut down failed,
and that is just the case of a rotation after months of quiet. The second try now belongs to every call.

**Not shown.** Only SoftHSM was tried. No test takes the HSM away from a running gateway: the writer's wait for its key, and the key's
return after its token's, are tested apart. Validators' keys stay in files, since PKCS#11 has no BLS.
