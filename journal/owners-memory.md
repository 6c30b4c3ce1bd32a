# Where an owner's memory goes

## The problem

At full size, traffic nodes [could not spare one of three](where-the-time-goes.md#the-fourth-run). Their age and the state that [counts each fix once](each-fix-once.md) had not been told apart.
