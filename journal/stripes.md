# One request for all ranks, on several connections
