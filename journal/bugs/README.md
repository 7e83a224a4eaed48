# Bugs

One file for each bug that has been worked on: who found it, how it showed, its cause, its fix, its test and what
the fix cost. *Open* means that some or all of it is among the [known issues](../../docs/known-issues.md).
The ids have gaps. K394 to K400 have no file: [the review of the tests](../write-once-tests.md) names each one's test.
Nor have [K405](../full-loop.md), [K411](../keepers.md), K412, and [K433 to K436](../checking-shared-executors.md).
Of K445 and later ids, only those in the table have a file. The others are in the entries on their features, or in their tests.
Two bugs have no id: [damage at the reader](damage-at-the-reader.md), and [a full list of retirements](full-list-of-retirements.md).

| Id | State | Bug |
|---|---|---|
| [K1](K1-reused-name.md) | Open | A label or id that is used again stores slices of two attempts |
| [K2](K2-address-returns-for-a-moment.md) | Fixed | Two nodes served one listed address |
| [K3](K3-valkey-serves-a-replaced-write.md) | Fixed | Valkey serves a replaced write, in seven ways |
| [K4](K4-restore-unnoticed.md) | Fixed | A restored etcd went unnoticed, and replaced writes were served |
| [K5](K5-clock-lost-time.md) | Fixed | A machine that was frozen with its clock, or put back from a snapshot, served replaced writes |
| [K6](K6-retirements-missed-or-forgotten.md) | Open | A retirement missed a node, or a listed node forgot it |
| [K7](K7-stored-twice.md) | Fixed | Two `if_absent` offloads of one key are both `stored` |
| [K8](K8-private-switch-put-off.md) | Fixed | Ranks with different weights share a private name |
| [K9](K9-killed-node-loses-stored-writes.md) | Fixed | A killed node lost writes that were reported stored |
| [K10](K10-read-after-stored.md) | Fixed | A reload right after `stored` misses |
| [K11](K11-late-news.md) | Fixed | Late news of an address made a restarted node drop good blocks |
| [K12](K12-death-during-an-outage.md) | Fixed | A node that dies while etcd is away costs all nodes their plain keys |
| [K13](K13-pause-behind-a-name.md) | Fixed | A node behind a name or a proxy forgot its plain keys after 3 s away |
| [K14](K14-spoiled-witness.md) | Fixed | A node restarted empty though nothing had happened to its blocks |
| [K15](K15-valkey-loses-its-blocks.md) | Open | Valkey loses its blocks at a reshard, a reset, or an order that moves nothing |
| [K16](K16-lost-fork-point.md) | Open | A match stops short after a node has lost a fork point |
| [K17](K17-replicas-own-links.md) | Fixed | Offloads were shed where the replicas' own links were the limit |
| [K18](K18-crowd-of-callers.md) | Open | A node that a thousand ranks dialled at once was silent for up to 34 s |
| [K19](K19-starved-cores.md) | Fixed | On starved cores, blocks fail as `node_unhealthy`, and far less is stored |
| [K20](K20-slow-seal.md) | Fixed | On slow links, ranks kept each other from sealing an epoch |
| [K21](K21-trickling-links.md) | Fixed | A link that trickles holds operations, and their rivals, without bound |
| [K22](K22-no-majority.md) | Open | Without a majority, a rank waits without bound or ends `undecided` |
| [K23](K149-valkey-jobs-keep-their-slots.md) | Fixed | Ended work on Valkey kept its slots, and a failed migration its hash slots |
| [K24](K24-directory-on-a-disk.md) | Fixed | A directory on a disk could kill its node, and makes it slow to exit |
| [K25](K25-executor-grew.md) | Open | An executor once grew from 381 to 754 MB |
| [K26](K26-other-users.md) | Fixed | With no secret, any local user could read and replace blocks |
| [K27](K27-floods.md) | Open | In simulated floods goodput falls under 90% |
| [K28](K28-cut-link-found-dead-late.md) | Fixed | A cut link is found dead seconds after it has healed |
| [K29](K29-slow-nodes-queue.md) | Open | Completions take over 2 s behind a node's queue |
| [K30](K30-deadline-overrun.md) | Open | `deadline_s` has been overrun by up to 67 ms |
| [K31](K31-slow-submits.md) | Open | A submit can take over 1 ms |
| [K32](K32-slow-recovery-with-etcd.md) | Fixed | Recovery took over 10 s when etcd and a node failed together |
| [K33](K33-heir-missed-the-last-map.md) | Fixed | Placed keys failed while etcd was away, if it went just after an eviction |
| [K34](K34-long-line.md) | Fixed | Healthy `if_absent` offloads failed as `rival_write` after 1.6 s in line |
| [K35](K35-flood-outlasts-its-load.md) | Open | A flood outlasts its load |
| [K36](K36-lossy-links.md) | Open | On lossy links, healthy nodes were taken for sick |
| [K37](K37-failures-with-no-fault.md) | Open | Single operations have failed with no fault |
| [K38](K38-burst-loses-its-tail.md) | Fixed | A burst of offloads that share plain keys loses its tail |
| [K39](K39-pause-taken-for-a-queue.md) | Open | A recovering node gets more than its share |
| [K40](K40-late-bytes-on-an-old-link.md) | Fixed | Late bytes on an old link brought a replaced write back |
| [K41](K41-failed-switch-keeps-serving.md) | Fixed | A switch that failed left the old generation in use |
| [K42](K42-pause-kept-old-reloads.md) | Fixed | A pause kept reloaded blocks of the old weights |
| [K43](K43-unfilled-blocks-stored.md) | Fixed | Blocks that were never computed were stored |
| [K44](K44-abandoned-reload-ran.md) | Fixed | A reload abandoned in the step that ordered it still ran |
| [K45](K45-experts-on-disk.md) | Fixed | Experts on disk were not hashed |
| [K46](K46-flush-missed-other-group.md) | Fixed | A flush missed a change in another attention group |
| [K47](K47-stand-in-at-a-socket.md) | Fixed | A node served writes that a stand-in at its socket had replaced |
| [K48](K48-restored-directory-vouches.md) | Fixed | A restored data directory vouched for a restored etcd |
| [K49](K49-shard-numbers.md) | Fixed | Replicas with different `shard` numbers read each other's slices |
| [K50](K50-cancel-dropped.md) | Fixed | `cancel()` was dropped while the request ring was full |
| [K51](K51-completion-twice.md) | Fixed | A switch and a waiting thread both got one completion |
| [K52](K52-second-close.md) | Fixed | A second `close()` returned while the executor still wrote to slots |
| [K53](K53-clear-forgotten.md) | Fixed | A clear was forgotten |
| [K54](K54-full-ledger-evicts-the-newest.md) | Fixed | A full ledger made a nearly empty node evict its newest blocks |
| [K55](K55-close-loses-stored.md) | Fixed | `close()` loses a block that was reported `stored` |
| [K56](K56-lone-executor-killed.md) | Fixed | With one rank, a killed executor's `failed` offload destroys the stored write |
| [K57](K57-pages-before-their-prefix.md) | Fixed | Pages stored before their prefix were never found |
| [K58](K58-fillers.md) | Fixed | A filler took a block's key for good |
| [K59](K59-plain-keys-of-0.2.md) | Fixed | Behind a name or a proxy, plain keys start empty at the upgrade from 0.2 |
| [K60](K60-one-empty-node-at-a-joint-restart.md) | Fixed | One empty node at a joint restart cost all nodes their plain keys |
| [K61](K61-frozen-member-with-login.md) | Fixed | One frozen member of etcd turned restarts into evictions |
| [K62](K62-keys-of-two-maps.md) | Fixed | One placed key from before a join makes newer blocks of the same call miss |
| [K63](K63-match-after-slow-node.md) | Fixed | `match(after=)` calls stored blocks `absent` if one node is slow |
| [K64](K64-short-match.md) | Fixed | In the simulation, a match finds 20 blocks of a longer stored chain |
| [K65](K65-checkers-excuse-lost-blocks.md) | Fixed | The checkers passed records with lost blocks |
| [K66](K66-labels-never-catch-up.md) | Fixed | With labels, a replica stored nothing for minutes after a short fault |
| [K67](K67-paused-node-leaks-space.md) | Fixed | A node that was paused while it served reloads lost capacity for good |
| [K68](K68-deadline-pileup.md) | Fixed | Reloads with `deadline_s` collapse on a full link |
| [K69](K69-ended-walks.md) | Fixed | Ended matches stay queued for a slow node |
| [K70](K70-shard-backlog.md) | Fixed | With `shard=`, executors hoard verdicts for a sick node |
| [K71](K71-small-blocks-stall-a-node.md) | Fixed | Small blocks, one a call, brought a node to a standstill |
| [K72](K72-resumed-node-falls-silent.md) | Fixed | A node that resumed chains offloaded block by block fell silent |
| [K73](K73-revived-executor-stays-down.md) | Fixed | A rank stayed `executor_down` after its keeper was replaced |
| [K74](K74-failed-reloads-deadlocked.md) | Fixed | Two failed reloads deadlocked the engine |
| [K75](K75-line-reset.md) | Fixed | One reset of the scheduler's line ended all caching |
| [K76](K76-detach-then-flush.md) | Fixed | After a detach, a flush killed the scheduler |
| [K77](K77-frozen-executor.md) | Fixed | A frozen executor held every query |
| [K78](K78-token-after-a-restore.md) | Fixed | No node got a lease again after a restore of an etcd with authentication |
| [K79](K79-one-slow-link.md) | Fixed | One node's slow link to etcd kept every node from its lease |
| [K80](K80-many-retired-generations.md) | Fixed | Tens of thousands of retired generations took every lease away |
| [K81](K81-dies-while-loading.md) | Fixed | A node that died at every start was never evicted |
| [K82](K82-cut-off-member.md) | Fixed | A rank that picked a cut-off member of etcd never became ready |
| [K83](K83-user-added-with-jwt.md) | Fixed | Adding a user to etcd 3.4.16 took every lease away |
| [K84](K84-valkey-cluster-shrinks.md) | Fixed | A Valkey cluster that loses a server |
| [K85](K6-valkey-forgets-retirements.md) | Fixed | Retirements on Valkey were forgotten, slow, or refused |
| [K86](K86-waiting-reads-close-links.md) | Fixed | A node reset healthy links when 8,192 reads waited for a verdict |
| [K87](K87-two-sigterms.md) | Fixed | Two SIGTERMs close together hung a node |
| [K88](K88-cancelled-exit.md) | Fixed | A cancel during `__aexit__` left calls hanging |
| [K89](K89-close-in-a-handler.md) | Fixed | `close()` in a signal handler deadlocked |
| [K90](K90-interrupted-call.md) | Fixed | An exception from a signal handler broke the executor for good |
| [K91](K91-fork-while-opening.md) | Fixed | A fork while an executor opened made `close()` hang |
| [K92](K92-keys-of-many-maps.md) | Fixed | A labelled call with keys of 28 maps raises `OverflowError` |
| [K93](K93-metrics-port-with-dp.md) | Fixed | Data-parallel replicas asked for one metrics port |
| [K94](K94-up-after-a-drain.md) | Fixed | `kvpact up` hung after a drain |
| [K95](K95-if-absent-orders.md) | Fixed | Labelled `if_absent` offloads stall if ranks order them differently |
| [K96](K96-rollback-refuses-the-fleets-keys.md) | Fixed | After a rollback, a replica refuses placed keys from the rest of the fleet |
| [K97](K97-version-not-followed.md) | Fixed | A new weight version was not followed |
| [K98](K98-deadlines-added-up.md) | Fixed | Reload deadlines added up |
| [K99](K99-matches-refused-below-the-limit.md) | Open | A healthy rank refused matches far below its limit |
| [K100](K100-private-switch-waits-for-tcp.md) | Fixed | A private name formed long after a cut between followers had healed |
| [K101](K101-long-peer-timeout.md) | Fixed | With `peer_timeout_s` over 15, an `if_absent` offload of stored blocks fails |
| [K102](K102-first-requests-after-a-freeze.md) | Fixed | The first requests after a long freeze skipped the store |
| [K103](K103-map-without-directories.md) | Fixed | Nodes with no data directory did not keep the map through a joint restart |
| [K104](K104-two-processes-of-one-rank.md) | Fixed | Two live processes of one rank split the verdict |
| [K105](K105-adapter-swap.md) | Fixed | Requests that spanned an adapter's swap were stored under the old adapter |
| [K106](K106-request-that-reads-no-cache.md) | Fixed | One request for prompt log-probabilities defeated the clearing |
| [K107](K107-video-settings.md) | Fixed | A model's video settings were in no identity |
| [K108](K108-streamed-input.md) | Fixed | A block that streamed input had rewritten reached the store |
| [K109](K109-two-executors-one-slot.md) | Fixed | Two executors on one pool did not check each other's slots |
| [K110](K110-late-bytes-on-valkey.md) | Fixed | Late bytes on an abandoned link brought a replaced write back on Valkey |
| [K111](K111-two-libraries-two-eras.md) | Fixed | Two releases on one Valkey server had an era each |
| [K112](K112-backup-from-before-the-upgrade.md) | Fixed | A restored backup of a 0.2 directory passed for current |
| [K113](K113-paused-replica.md) | Fixed | A paused replica reported stored for writes that the node had dropped |
| [K114](K114-paused-node.md) | Fixed | A node paused for 35 s before a verdict loses the new write and the one before it |
| [K115](K115-small-blocks-evict-large-ones.md) | Fixed | Small blocks made a node with room to spare evict all large ones |
| [K116](K116-reload-pins-a-whole-offload.md) | Fixed | Room for one block evicted half of a prompt that was being reloaded |
| [K117](K117-offload-overflows-the-ledger.md) | Fixed | A small node confirmed more blocks than its ledger held |
| [K118](K118-second-home-moves.md) | Fixed | After an eviction or a join, matches lose chains whose ranges never moved |
| [K119](K119-fork-point-on-one-copy.md) | Fixed | One slow node makes a match call stored blocks `absent` |
| [K120](K120-own-check-turned-away.md) | Fixed | A node at its limit of links turned its own check away |
| [K121](K121-one-lost-dns-query.md) | Fixed | One lost DNS query made a node forget its plain keys |
| [K122](K122-full-disk-lost-terms.md) | Fixed | A full file system made a short restart lose the plain keys behind a name |
| [K123](K123-failed-start-emptied-the-directory.md) | Fixed | A start that failed had already emptied the directory |
| [K124](K124-containers-share-files.md) | Fixed | Containers that shared /dev/shm and an inner address emptied each other |
| [K125](K125-return-from-another-etcd.md) | Fixed | A node that had served under another etcd emptied the whole store |
| [K126](K126-turning-authentication-on.md) | Fixed | etcd's authentication could not be turned on without a loss |
| [K127](K127-new-host-name.md) | Fixed | A new host name emptied a node that had resumed |
| [K128](K128-unused-layers.md) | Fixed | Layers that vLLM leaves out stopped all sharing |
| [K129](K129-stale-continuation.md) | Fixed | Pages after a full batch were not found |
| [K130](K130-ended-reloads-fetched.md) | Fixed | Ended reloads were still fetched, and made Valkey evict its blocks |
| [K131](K131-server-with-two-addresses.md) | Fixed | A Valkey cluster on machines with two addresses lost stored blocks |
| [K132](K132-backlog-freed-after-a-backup.md) | Fixed | A Valkey server lost all its blocks an hour after a backup |
| [K133](K133-harmless-replicaof.md) | Fixed | A backup had a Valkey server emptied and refused after a harmless `REPLICAOF NO ONE` |
| [K134](K134-releases-destroy-each-others-blocks.md) | Fixed | After a restart, two releases destroyed each other's blocks on Valkey |
| [K135](K135-login-storm.md) | Fixed | Ranks that started together kept etcd busy with logins for ever |
| [K136](K136-retirements-move-with-a-node.md) | Fixed | A node took its retirements along to another store |
| [K137](K21-trickling-links.md) | Fixed | A link that trickles holds operations, and their rivals, without bound |
| [K138](K138-damaged-retired-list.md) | Fixed | A damaged list un-retired a generation, and made `retire` fail for good |
| [K139](K139-evicted-while-making-files.md) | Fixed | A large node was evicted while it made its files |
| [K140](K140-old-release-joins.md) | Fixed | A node of an old release joined an upgraded store |
| [K141](K141-key-in-the-log.md) | Fixed | A private key was printed |
| [K142](K142-private-switch-dropped.md) | Fixed | A private switch was lost while the request ring was full |
| [K143](K143-path-in-sys-path.md) | Fixed | A `Path` in `sys.path` kept an executor from starting |
| [K144](K144-deferred-flush.md) | Fixed | A deferred flush blocked a scheduler |
| [K145](K145-long-version.md) | Fixed | A long weight version ended all caching |
| [K146](K146-role-switch.md) | Fixed | A role switch stored decode pages, and ended sharing |
| [K147](K147-pause-waited-for-matches.md) | Fixed | A pause waited for a gap in the traffic |
| [K148](K148-server-at-a-new-address.md) | Fixed | A Valkey server that restarted at a new address was never used again |
| [K149](K149-valkey-jobs-keep-their-slots.md) | Fixed | Ended work on Valkey kept its slots, and a failed migration its hash slots |
| [K150](K150-old-library-needs-dropped-rules.md) | Fixed | Dropping two ACL rules, as the changelog said, later put Valkey servers out of use |
| [K151](K151-full-valkey-cannot-be-upgraded.md) | Fixed | A full Valkey server with `noeviction` could not be upgraded |
| [K152](K6-valkey-forgets-retirements.md) | Fixed | Retirements on Valkey were forgotten, slow, or refused |
| [K153](K153-migration-log-read-at-each-call.md) | Fixed | A Valkey server stayed 30 times slower after many migrations |
| [K154](K154-staged-keys-without-a-life.md) | Fixed | Killed replicas left keys on Valkey that nothing removed |
| [K155](K84-valkey-cluster-shrinks.md) | Fixed | A Valkey cluster that loses a server |
| [K156](K156-seed-seldom-asked.md) | Fixed | A Valkey cluster that was replaced behind its address was found only after a minute |
| [K157](K157-ready-while-refusing.md) | Fixed | The metrics said ready while a rank refused all work |
| [K158](K158-short-peer-timeout.md) | Fixed | With a short `peer_timeout_s`, calls made on time failed as `peer_late` |
| [K159](K159-switch-without-timeout.md) | Fixed | `timeout_s=None` raised after the switch had been made |
| [K160](K160-long-namespace.md) | Fixed | Ranks with a long namespace never linked |
| [K161](K161-drain-after-a-pause.md) | Fixed | `kvpact drain` failed with a false cause after etcd had paused |
| [K162](K162-outlives-its-parent.md) | Fixed | A node outlived a parent that ended while it started |
| [K163](K163-slow-scrapers.md) | Fixed | Four slow callers kept every scrape from a node |
| [K164](K164-cluster-of-two.md) | Open | In a Valkey cluster of two, one dead server stops the other |
| [K165](K165-stand-in-during-the-upgrade.md) | Fixed | A node that was away across the upgrade from 0.2 served replaced writes |
| [K166](K166-memory-lost-on-a-full-disk.md) | Fixed | A moment of a full disk made a later joint restart lose all plain keys |
| [K167](K167-dead-prober.md) | Fixed | A rank that dies during a node's pause makes the others withhold their verdicts |
| [K168](K168-model-code.md) | Fixed | A model's code was in no identity |
| [K169](K169-unloaded-adapters-embeddings.md) | Fixed | An unloaded adapter's image embeddings were stored under its successor |
| [K170](K170-derived-settings.md) | Fixed | Settings that SGLang derives split equal servers |
| [K171](K171-tunnel-from-localhost.md) | Fixed | Behind a tunnel from localhost, an address that returned served replaced writes |
| [K172](K172-retire-asks-a-blank-valkey.md) | Fixed | `retire` succeeded without retiring, if Valkey's first address had come back blank |
| [K173](K15-valkey-loses-its-blocks.md) | Fixed | Valkey loses its blocks at a reshard, a reset, or an order that moves nothing |
| [K174](K14-spoiled-witness.md) | Fixed | A node restarted empty though nothing had happened to its blocks |
| [K175](K175-read-only-disk.md) | Fixed | A node whose disk had turned read-only died at the next map |
| [K176](K176-own-address-twice.md) | Fixed | A node served replaced writes after its IP address had been on its machine twice |
| [K177](K177-restart-while-etcd-is-full.md) | Fixed | Nodes that restarted while etcd was full were evicted once it had room |
| [K178](K178-one-list-of-ranks.md) | Fixed | Two replicas with one `ranks` list stored slices of both as one block |
| [K179](K179-other-engines-experts.md) | Fixed | An update of another engine's experts went unseen |
| [K180](K180-swap-of-two-libraries.md) | Fixed | The swap of libraries asked only the latest old one |
| [K181](K181-verdict-dies-with-its-replica.md) | Open | A verdict dies with its replica, or `close()` waits for it |
| [K182](K181-verdict-dies-with-its-replica.md) | Fixed | A verdict dies with its replica, or `close()` waits for it |
| [K183](K183-two-targets-of-the-turns.md) | Open | A node's turns miss two of their targets |
| [K184](K184-step-waits-for-a-match.md) | Fixed | A step of vLLM waited for the store |
| [K185](K185-retirements-of-0.1.md) | Fixed | Generations that release 0.1 had retired were not read |
| [K186](K186-roll-call-and-a-long-load.md) | Fixed | A joint restart did not wait for a node that was still loading |
| [K187](K187-ranges-move-empty.md) | Fixed | A planned join or drain loses the blocks of the ranges that move |
| [K188](K188-dead-replicas-bytes.md) | Fixed | A killed replica's late bytes hid a write that was stored after its death |
| [K189](K189-passed-offload-gives-up.md) | Fixed | An `if_absent` offload that a plain one passes fails after 0.25 s |
| [K190](K190-undecided-hides-a-block.md) | Fixed | An `undecided` rewrite hides the stored write for good |
| [K191](K191-plugin-code-not-counted.md) | Fixed | Two releases of a model plugin shared blocks |
| [K192](K192-window-tails-pile-up.md) | Fixed | With sliding windows, finished requests piled up for a slow store |
| [K193](K193-mistyped-store-name.md) | Fixed | One start with a mistyped name erased a node's memory of its store |
| [K194](K194-unwritable-for-a-moment.md) | Fixed | A directory that could not be written for a moment started empty later |
| [K195](K195-drain-during-a-restart.md) | Fixed | A drain stalled while another node was restarting |
| [K196](K196-pause-waits-for-offloads.md) | Fixed | A pause of vLLM waited until its whole cache had been offloaded |
| [K197](K197-healthy-executors-killed.md) | Fixed | SGLang killed healthy executors that waited for a late peer |
| [K198](K198-switch-holds-queries.md) | Fixed | After a new weight version, a frozen executor held each of SGLang's queries for 2 s |
| [K199](K199-restart-with-many-retirements.md) | Fixed | With very many retirements, nodes were evicted while they read the list |
| [K200](K200-polled-calls-keep-requests-out.md) | Fixed | Calls on vLLM's workers that came faster than the weights were hashed kept every request out |
| [K201](K201-silent-address-turns-a-rank-away.md) | Fixed | A rightful rank is turned away for good while its address is silent |
| [K202](K202-late-successor.md) | Fixed | A successor that reached etcd 1 s late let a backup's nodes serve |
| [K203](K203-pause-taken-for-an-outage.md) | Fixed | A node's own pause was taken for an outage of etcd |
| [K204](K204-up-announces-too-soon.md) | Fixed | `kvpact up --etcd` could announce a store whose nodes had no leases |
| [K205](K205-scale-in-empties-the-taker.md) | Fixed | A scale-in could empty the Valkey server that took the slots |
| [K206](K206-call-inside-an-update.md) | Fixed | A call in the middle of an update leaves a private replica refusing for good |
| [K207](K207-shared-links-pass-for-trickles.md) | Fixed | Connections that share a link passed for trickles |
| [K208](K208-default-bench-on-valkey.md) | Open | On Valkey and few cores, the default bench broke promises 3 and 7 |
| [K209](K209-empty-after-an-upgrade.md) | Fixed | A node started empty at an upgrade |
| [K210](K210-late-first-term.md) | Fixed | Plain keys behind a name or a proxy begin after 12 s |
| [K211](K211-successors-wait.md) | Fixed | Plain keys wait for the operator after all nodes were replaced at once |
| [K212](K212-retirements-of-another-store.md) | Fixed | A spare spread another store's retirements through a fixed list |
| [K213](K213-full-ext4.md) | Fixed | A full ext4 disk killed the node, and again after each restart |
| [K214](K214-empty-node-at-the-upgrade.md) | Fixed | One node that is empty or dead at the upgrade from 0.4 costs all nodes their plain keys |
| [K215](K215-copy-of-etcd.md) | Fixed | A copy of a store's etcd could empty the store |
| [K216](K216-full-disk-loses-the-memory.md) | Fixed | On a disk that stayed full, a planned restart emptied a node |
| [K217](K217-locked-out-across-a-restart-of-etcd.md) | Fixed | Locked-out nodes lost all plain keys if etcd restarted before they did |
| [K218](K218-stop-during-the-upgrade.md) | Fixed | A stop during the upgrade emptied the directory |
| [K219](K219-full-disk-at-the-upgrade.md) | Fixed | A full disk at the upgrade from 0.1 or 0.2 emptied the directory |
| [K220](K220-steady-lead-at-a-restart.md) | Fixed | A caller's steady lead counted as a pause at each restart |
| [K221](K221-slow-member-of-etcd.md) | Fixed | Nodes stayed with one slow member of etcd, and served no plain keys |
| [K222](K222-removed-server-takes-its-labels.md) | Fixed | A scale-in lost the moved blocks if the emptied server was removed at once |
| [K223](K223-upgrade-empties-a-slow-member.md) | Fixed | An upgrade emptied a Valkey server that was silent for 0.25 s |
| [K224](K224-returned-server-keeps-labels.md) | Fixed | A Valkey server that came back kept the labels of slots that it had lost |
| [K225](K225-old-replicas-on-a-full-server.md) | Fixed | An upgrade locked older replicas out of a full Valkey server |
| [K226](K226-backup-migrated-in.md) | Fixed | Keys that were migrated in from a Valkey cluster's backup were served |
| [K227](K227-other-witnesses.md) | Fixed | An upgrade asked other witnesses than the old release had told |
| [K228](K228-failed-members-delay-a-restart.md) | Fixed | Each failed member held a restarted Valkey server up for 2 s |
| [K229](K229-retire-swaps-the-library.md) | Fixed | `retire` swapped Valkey's library under an older fleet |
| [K230](K230-retire-and-a-half-moved-slot.md) | Fixed | `retire` failed on a Valkey server that was importing a slot |
| [K231](K231-slot-moved-twice.md) | Fixed | A Valkey slot that moved on before it was taken lost its blocks |
| [K232](K232-upgrade-after-old-replication.md) | Fixed | An upgrade emptied and refused a Valkey server that once had a replica |
| [K233](K233-relabelling-fails-offloads.md) | Fixed | Relabelling Valkey's slots failed offloads as `rival_write` |
| [K234](K234-stopped-unit-loses-blocks.md) | Fixed | A graceful stop of a replica's unit loses blocks that others stored |
| [K235](K235-copy-outlives-withdrawal.md) | Fixed | A copy of mixed blocks outlived their withdrawal |
| [K236](K236-two-repeats-withdraw.md) | Fixed | Blocks are withdrawn although every rank repeats the call |
| [K237](K237-label-waits-for-an-old-id.md) | Fixed | After a restart, a labelled offload waited for an id from before it |
| [K238](K238-cancelled-switch-counted-twice.md) | Fixed | A cancelled private switch that is made again lets two sets of weights share a name |
| [K239](K239-joint-close.md) | Fixed | Ranks that close together can wait 3 s, and report `undecided` |
| [K240](K240-step-of-all-clocks.md) | Fixed | Plain keys missed after every caller's date had stepped forward by 5 s |
| [K241](K241-full-ledger-of-0.1.md) | Fixed | A full ledger of 0.1 opened with a fifth of its blocks gone |
| [K260](K260-late-first-term-on-valkey.md) | Fixed | Plain keys on a lone Valkey server behind a name or a proxy begin after 12 s |
| [K261](K261-swap-of-0-5.md) | Fixed | A swap of 0.5's library would have lost blocks and retirements |
| [K270](K270-starved-node-taken-for-sick.md) | Open | A starved node is taken for sick in one simulated seed |
| [K280](K280-repeat-then-close.md) | Fixed | Blocks were withdrawn although every rank repeated, if the ranks then closed |
| [K281](K281-word-without-a-barrier.md) | Fixed | `same_weights=True` on every rank leaves work refused if one rank lags |
| [K282](K282-repeat-counts-die.md) | Fixed | After an executor's restart, a repeat on every rank withdraws a sound block |
| [K300](K300-another-connector-answers-first.md) | Fixed | In a MultiConnector, a request could still defeat the clearing |
| [K301](K301-plugin-files-not-counted.md) | Fixed | A plugin's kernels and linked folders were not in the fingerprint |
| [K302](K302-polled-calls-and-unreadable-weights.md) | Fixed | Polled calls kept requests out if a weight could not be read |
| [K303](K303-working-folder-in-the-fingerprint.md) | Fixed | A folder of logs split equal servers, or ended the launch |
| [K304](K304-backups-keep-sglang-from-flushing.md) | Fixed | Open backups kept SGLang from flushing after an update |
| [K305](K305-long-pause-drops-last-blocks.md) | Fixed | A pause that waited for running requests dropped their last blocks |
| [K306](K306-reset-with-steps-in-flight.md) | Open | With asynchronous scheduling, a reset of running requests fails |
| [K314](K314-handover-revives-a-snapshot.md) | Fixed | A handover brought back the replaced writes of a snapshot |
| [K317](K317-cut-rank-on-a-slow-link.md) | Fixed | On a slow link, a rank that was cut off from a node held completions up for 5 s |
| [K319](K319-trickling-ranks-hold-a-rival.md) | Fixed | Ranks that each trickled kept a healthy rival waiting |
| [K320](K320-overflowing-slow-links.md) | Open | On a shared link of 4 or 10 Mbit/s, healthy nodes fail |
| [K321](K321-copies-that-nobody-can-ask-for.md) | Fixed | Handovers bred useless copies, which evicted stored blocks |
| [K322](K322-drain-waits-for-hopeless-copies.md) | Fixed | A drain waited minutes for copies that could never come |
| [K323](K323-deep-homes-after-growth.md) | Fixed | After a small store had grown, matches missed some chains |
| [K324](K324-leaver-restarts.md) | Fixed | A draining node that restarted slowly lost the rest of its blocks |
| [K330](K330-fixed-address-ignored.md) | Fixed | `?fixed-address` was ignored after a rolling change |
| [K331](K331-old-acl-gets-terms.md) | Fixed | Under 0.5's ACL rules, a server at its own IP address got terms |
| [K332](K332-upgrade-loses-moved-slots.md) | Fixed | An upgrade from 0.5 lost the slots that were moving, or had moved while no replica ran |
| [K333](K333-lone-restore-asking.md) | Fixed | A lone Valkey server served replaced writes that came back by `RESTORE-ASKING` |
| [K334](K334-upgraded-on-its-return.md) | Fixed | A lone Valkey server that is upgraded only when its address returns served replaced writes |
| [K336](K336-removed-server-is-silent.md) | Fixed | A removed Valkey server that was silent for a moment lost its moved blocks |
| [K337](K337-limit-left-raised.md) | Fixed | The swap of a full Valkey server left `maxmemory` raised, and trial keys behind |
| [K338](K338-move-during-a-suspicion.md) | Fixed | A join or drain just after all dates had stepped forward lost moved blocks |
| [K339](K339-a-move-excuses-misses-for-good.md) | Fixed | `kvpact check` lets a join or drain excuse every later miss |
| [K340](K340-purge-drops-sound-copies.md) | Fixed | One withdrawal dropped the last instance of a sound prompt |
| [K341](K341-copy-lost-with-its-slot.md) | Fixed | On Valkey, a copy of a shared prompt does not follow its hash slot |
| [K345](K345-word-meets-an-outdated-pledge.md) | Fixed | The word makes a base with a pledge that an update has outdated |
| [K350](K350-return-cuts-a-drain-short.md) | Fixed | A node that was back from an eviction cut another node's drain short |
| [K351](K351-outage-during-a-handover.md) | Fixed | An outage of etcd just after a drain's map lost the moved blocks |
| [K352](K352-retire-ends-a-handover.md) | Fixed | A retirement during a drain ended the handover |
| [K355](K355-standby-skips-its-wait.md) | Fixed | A lone Valkey server in use at its own address served or caused replaced writes behind a proxy |
| [K356](K356-passed-over-member-takes-labels.md) | Fixed | A Valkey member that had been passed over lost the blocks of a later reshard |
| [K357](K357-nofailover-hides-a-member.md) | Fixed | With `cluster-replica-no-failover yes`, a scale-in lost the moved blocks |
| [K358](K358-upgrade-in-a-reshard.md) | Open | An upgrade during a reshard lost most blocks of the source server |
| [K359](K359-failed-member-at-an-upgrade.md) | Fixed | A Valkey member that is marked as failed during an upgrade is emptied on its return |
| [K360](K360-late-requests-pass-for-a-snapshot.md) | Fixed | Two pauses of ranks passed for a snapshot, and stored plain keys were dropped |
| [K365](K365-cancel-comes-too-late.md) | Fixed | A Valkey migration that was cancelled too late lost stored blocks |
| [K370](K370-buffered-backups-hold-the-flush.md) | Fixed | In SGLang's buffer mode, open backups still kept an update from flushing |
| [K371](K371-open-prefetch-holds-the-flush.md) | Fixed | An open prefetch kept a paused SGLang from flushing after an update |
| [K372](K372-relative-imports-not-counted.md) | Fixed | A helper's relative import was not in the fingerprint |
| [K373](K373-places-of-files-not-counted.md) | Fixed | The fingerprint did not say where a plugin's files lay |
| [K374](K374-version-does-not-name-code.md) | Fixed | An edit of a library that kept its version was not in the fingerprint |
| [K375](K375-frozen-executor-holds-a-backup.md) | Fixed | A frozen executor that held a backup blocked SGLang's `/flush_cache` |
| [K376](K376-large-file-of-a-plugin.md) | Fixed | Each worker read a plugin's largest file whole into memory |
| [K377](K377-failures-behind-rivals.md) | Open | In rare seeds, an offload that no fault touches fails behind its rivals |
| [K378](K378-update-gives-up-on-a-frozen-executor.md) | Fixed | With a long `peer_timeout_s`, an update of SGLang gave up on a frozen executor |
| [K379](K379-another-label-reverses-two-writes.md) | Fixed | An offload of another key could reverse two offloads of one key |
| [K380](K380-lowest-id.md) | Fixed | The lowest signed 64-bit id is refused |
| [K381](K381-second-upgrade.md) | Fixed | After going back to 0.5, the next upgrade empties nodes again |
| [K382](K382-offloads-fail-at-a-join.md) | Fixed | Some offloads fail at each step of a join |
| [K383](K383-new-ranks-need-etcd.md) | Fixed | New ranks and rebooted nodes need etcd for placed keys |
| [K384](K384-plain-keys-fail-without-etcd.md) | Fixed | While etcd is down, plain keys fail and are not refused |
| [K385](K385-pipeline-pause-spoils-blocks.md) | Fixed | Blocks that a pipeline spoils at a pause reach other replicas |
| [K386](K386-silent-node-hides-new-map.md) | Fixed | A silent node hides a new map, and stored blocks are called `absent` |
| [K387](K387-odd-arguments.md) | Fixed | Some odd arguments get an obscure error, or none |
| [K388](K388-update-missed-by-a-match.md) | Fixed | A request hits vLLM's own blocks of the old weights, just after an update in the workers |
| [K389](K389-secret-and-other-servers.md) | Open | The secret does not cover Valkey or etcd |
| [K390](K390-old-replicas-wait-for-a-term.md) | Fixed | On a lone Valkey server, a new replica can stop the plain offloads of 0.6 for 12 s |
| [K391](K391-cluster-without-config.md) | Fixed | An ACL user could not open a Valkey cluster that has no `CONFIG` |
| [K392](K392-restart-just-before-an-upgrade.md) | Fixed | A Valkey server that restarted just after a link opened is emptied at the upgrade |
| [K393](K393-late-completion-in-one-seed.md) | Open | In rare simulated seeds, a completion takes over 2 s |
| [K401](K401-late-verdict-in-a-handover.md) | Fixed | A drain lost a write whose verdict was over 15 s late |
| [K402](K402-verdict-for-another-node.md) | Fixed | After a swap of addresses, another node acknowledged a verdict |
| [K403](K403-idle-link-dies-unnoticed.md) | Fixed | A link that had died while it was idle failed its next operation |
| [K404](K404-rivals-in-a-drain.md) | Fixed | Replicas that race during a drain can each fail a block |
| [K410](K410-empty-etcd-gets-revocations.md) | Fixed | A node brought its revocations to another, empty etcd |
| [K413](K413-offers-one-after-another.md) | Fixed | An offload to several slow nodes had a link closed as too slow |
| [K475](K475-tags-can-be-removed.md) | Fixed | On Valkey, a forger could remove a slice's tag. K550 is what remains |
| [K492](K492-quota-in-a-handover.md) | Fixed | After lost racks returned, a tenant was far over its quota |
| [K513](K513-expiries-fill-the-log.md) | Open | An expiry for a block that had none stays in the log for good |
| [K527](K527-an-eviction-moves-too-much.md) | Open | With racks, a node's eviction moves over twice its share |
| [K541](K541-a-second-write-is-not-shortened.md) | Open | An expiry does not always reach another write of the block on another node |
| [K545](K545-copies-on-nodes-with-different-dates.md) | Open | Copies on nodes whose dates differ go by one node's date |
| [K546](K546-a-distant-rival.md) | Open | An offload waits over 2 s behind a rival whose round trips are slow |
| [K551](K551-one-copy-is-damaged.md) | Fixed | A block missed if one of its two copies was damaged |
| [K565](K565-failed-commit-of-a-second-copy.md) | Fixed | A drive's failed commit lost blocks that an earlier commit had saved |
| [K576](K576-a-second-copy-in-doubt.md) | Open | A second copy that never heard its verdict is not given back to an empty owner |
| [K582](K582-a-node-outlives-its-drive.md) | Fixed | Two copies in a handover (K581), and on a failed drive. |
| [K610](K610-reads-overtake-owed-expiries.md) | Fixed | Reads overtook the expiries that a node was owed, and a walk forgot a silent owner (K611) |
