# Backups and manifests

Date: 2027-01-08. Commit: dcbe83c. Status: current.

**Problem.** There was no procedure for backups, and there were no manifests. The guide said that a restored disk needs nothing. That is true only while the log moves.
With the marking step left out of `TestTheGuideRestoresFromBackups`, validators from old backups were voting at position 1,064, when 9,421 transfers had been answered.

## Marking a copy

A validator cannot tell that its disk is old, but whoever restores it knows.

| Option | Verdict |
|---|---|
| A warning in the guide | It is needed only after a disaster, when each operator restores alone |
| Leave the votes out of the copy | They share their files with the blocks |
| Spoil the file `validator`, which has that effect already | It also ends the refusal of another validator's copy |
| Mark the copy when it is made | A snapshot cannot be written, and an interrupted `rsync` could undo the mark |
| **Mark it when it is restored** | One command, which also tries a backup. Only this was built |

It can still be forgotten, and then the guarantees count that validator as a liar after a blackout.

One run had four validators, 20 million accounts and 100,000 transfers a second, all on two cores. The two passes of `rsync` took 6.1 s for 181 MB, and 4.7 s to bring that to 264 MB.
Copying back took 1.3 s, marking 6.3 s, and the start 12.3 s until ready. An audit of the restored validator had all 11 million transfers. Marking loads the state, so a restoration loads it twice.

## Kubernetes

Each key has a StatefulSet of one pod. With one set for all of an operator's validators, each pod would mount every key.
`node create` is a Job that holds the validator at no replicas. As an init container it could stay in, and vouch again once both volumes were lost.

The test uses Kubernetes' Go types, in a module of their own, since kubeconform fetches its schemas when it runs. The types do not know which fields are required.
So the examples were also applied once to kube-apiserver 1.34.3, with strict validation and the `restricted` security profile, and drew no warning. No kubelet has run them.
