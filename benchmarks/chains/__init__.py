"""What keeping a conversation on a few nodes gains and costs, on 48 running nodes."""
