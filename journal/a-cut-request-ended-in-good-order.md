# A request that was cut off could leave its connection for reuse

Date: 2027-01-09. Commit: 8713c75. Status: current.

`TestPayments` failed once in three runs of CI: a POST got a reset just after the token file had gone.
`Gate.Reload` cancels a revoked token's request, and closes its connection in the background. If the stream ended first, the caller kept that connection, and its next request was cut.
537f0ad has the same code. The cause was found by reading, and the reset itself was not repeated.

Such a request now closes its connection before its answer can end. `TestARequestThatIsCutOffLeavesNoConnectionToReuse` fails 20 times of 20 without that. No other model has tested the change.
