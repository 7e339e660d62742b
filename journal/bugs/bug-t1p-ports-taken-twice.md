# T1p: tests could give one port to two processes

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it showed.** By reading. None was seen to fail.
Who found it was not recorded.

**Causes.** The independent check chose its gateways' ports by trying to listen, while the validators that it had just founded were down. Both ranges overlap, so by arithmetic about one run in 400 gave a gateway a validator's port.
And the gateway's tests gave a second gateway a port from the system's range, which anyone may take until that gateway listens, and whenever it is down. The test of a restore did the same for its validators.

**Fix.** The check passes over the validators' addresses. The tests claim a port as networks do.

**Test.** `TestAGatewayTakesNoPortOfAValidatorThatIsDown`.

**Cost.** None to the system.
