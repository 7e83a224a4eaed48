# The large runs of release 0.10

[The plan](fleet-plan.md) has the questions and the commands.
