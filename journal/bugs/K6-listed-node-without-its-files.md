See [K6](K6-retirements-missed-or-forgotten.md).
