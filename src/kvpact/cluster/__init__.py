"""A store whose nodes come and go, with its map and its log of revocations in etcd.

Blocks never change, so no map, however old, leads to a wrong answer. A map only says where to look.

    The map        storemap   which node owns each range of block ids, and who else may hold some
                   differences  how a rank is told of the next map
                   shares     how the next map is made
                   editor     when; `silences` says which nodes to evict
    etcd           registry   the keys, as plain data
                   etcd       snapshots and transactions, over the calls of `client`
                   etcd_log   the log of revocations there
    A node         member     what it does on its loop; `errands` carries its questions to others
                   handover   how blocks follow their range
                   followers  its answers to those who follow the map
                   rounds     what it does with etcd; `agent` runs that on a thread
                   attendance when it goes there; `probes` has an editor's questions to the others
    A rank         follower   its copy of the map; `finder` finds nodes to ask for it
    An operator    admin      drains and revocations; `confirmations` says who must confirm those

Only `client`, `agent`, `finder` and `admin` use a socket, a file or a clock of their own.
"""
