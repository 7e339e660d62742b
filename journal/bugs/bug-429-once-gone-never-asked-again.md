# 429: a validator that once lacked a thing was never asked again

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that checked the promises found it. With one validator of four down, a gateway started while the others were still writing a manifest. It gave no balance until the next checkpoint.

**Cause.** A fetch left out for good those that had said "gone". Only the dead one was left to ask.

**Fix.** After as many requests as there are validators, every other one may go to those too. All of a writer's fetches share that code.

**Cost.** A long search for what few have goes half as fast after its first pass.

**Test.** `TestValidatorsThatOnceLackedAThingAreAskedAgain` fails without the fix.
