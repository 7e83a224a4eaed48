"""A store whose nodes come and go, with its map in etcd.

    storemap   which node owns each range of block ids, and how that changes
    registry   the keys in etcd, as plain data
    lease      what one node may serve, and until when
    history    how a node notices that etcd was restored from a backup
    succession when newcomers may take over from all members
    silences   when a silent node has certainly stopped serving, and how long it is awaited
    probes     whether a silent node's process is gone
    editor     when the map changes
    fence      checks each block against the lease or the tenure
    handover   how the blocks of a range that moves follow it, over the links of `couriers`
    etcd       snapshots and transactions, over the calls of `client`
    retired    its copy of the retired generations
    rounds     a node's loop over all of these; `agent` runs it on a thread
    follower   an executor's copy of the map, which it has from the nodes
    finder     how an executor finds those
    admin      what operators do

Only `client`, `agent`, `probes`, `couriers`, `finder` and `admin` use a socket, a file or a clock.
"""
