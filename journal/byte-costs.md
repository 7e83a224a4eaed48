# What a byte and a frame cost
