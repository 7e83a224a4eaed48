# Bugs

Next free id: K1391. [The state of 0.13](../state-0.13.md) says what that release has fixed. The [known issues with no test](../../docs/known-issues.md#with-no-test-yet) have no file yet, nor have K1189, K1208 and K1304.
Other ids from K976 up that are not listed here are unused, or belonged to [code that is lost](../lost-designs.md).

K947 to K949 are the losses that [K918](../../docs/known-issues.md)'s undone fix caused, and have no files.

[What the fixes cost](../costs-0.11.md) has the timings, the lost availability and the checks that changed. [The caveats](../caveats.md) have a table of their own.

Each bug's file says who found it, how it showed, its cause, its fix, its test and what
the fix cost. *Open* means that some or all of it is among the [known issues](../../docs/known-issues.md).
The ids have gaps. Most of K394 to K400 have no file: [the review of the tests](../write-once-tests.md) names each one's test.
Nor have [K411](../keepers.md), and [K433 to K436](../checking-shared-executors.md).
Of K445 to K619, only those in the table have a file. The others are in the entries on their features, or in their tests.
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
| [K270](K270-starved-node-taken-for-sick.md) | Fixed | A starved node is taken for sick while a link to it opens |
| [K280](K280-repeat-then-close.md) | Fixed | Blocks were withdrawn although every rank repeated, if the ranks then closed |
| [K281](K281-word-without-a-barrier.md) | Fixed | `same_weights=True` on every rank leaves work refused if one rank lags |
| [K282](K282-repeat-counts-die.md) | Fixed | After an executor's restart, a repeat on every rank withdraws a sound block |
| [K300](K300-another-connector-answers-first.md) | Fixed | In a MultiConnector, a request could still defeat the clearing |
| [K301](K301-plugin-files-not-counted.md) | Fixed | A plugin's kernels and linked folders were not in the fingerprint |
| [K302](K302-polled-calls-and-unreadable-weights.md) | Fixed | Polled calls kept requests out if a weight could not be read |
| [K303](K303-working-folder-in-the-fingerprint.md) | Fixed | A folder of logs split equal servers, or ended the launch |
| [K304](K304-backups-keep-sglang-from-flushing.md) | Fixed | Open backups kept SGLang from flushing after an update |
| [K305](K305-long-pause-drops-last-blocks.md) | Fixed | A pause that waited for running requests dropped their last blocks |
| [K306](K306-reset-with-steps-in-flight.md) | Fixed | With asynchronous scheduling, a reset of running requests fails |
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
| [K389](K389-secret-and-other-servers.md) | Fixed | The secret does not cover Valkey or etcd |
| [K390](K390-old-replicas-wait-for-a-term.md) | Fixed | On a lone Valkey server, a new replica can stop the plain offloads of 0.6 for 12 s |
| [K391](K391-cluster-without-config.md) | Fixed | An ACL user could not open a Valkey cluster that has no `CONFIG` |
| [K392](K392-restart-just-before-an-upgrade.md) | Fixed | A Valkey server that restarted just after a link opened is emptied at the upgrade |
| [K393](K393-late-completion-in-one-seed.md) | Open | In rare simulated seeds, a completion takes over 2 s |
| [K396](K396-long-plain-prompt.md) | Open | A prompt of plain keys that is larger than the store evicts its own start |
| [K401](K401-late-verdict-in-a-handover.md) | Fixed | A drain lost a write whose verdict was over 15 s late |
| [K402](K402-verdict-for-another-node.md) | Fixed | After a swap of addresses, another node acknowledged a verdict |
| [K403](K403-idle-link-dies-unnoticed.md) | Fixed | A link that had died while it was idle failed its next operation |
| [K404](K404-rivals-in-a-drain.md) | Fixed | Replicas that race during a drain can each fail a block |
| [K405](K405-late-reloads-on-a-full-executor.md) | Open | An executor with too many requests serves reloads late |
| [K410](K410-empty-etcd-gets-revocations.md) | Fixed | A node brought its revocations to another, empty etcd |
| [K412](K412-keepers-start-slowly.md) | Fixed | Calls take 2.5 s if an executor freezes with most of its keepers |
| [K413](K413-offers-one-after-another.md) | Fixed | An offload to several slow nodes had a link closed as too slow |
| [K470](K470-flood-in-a-small-store.md) | Open | A flood costs other tenants hits in a store that is far too small |
| [K475](K475-tags-can-be-removed.md) | Fixed | On Valkey, a forger could remove a slice's tag. K550 is what remains |
| [K492](K492-quota-in-a-handover.md) | Open | After lost racks returned, a tenant was far over its quota |
| [K513](K513-expiries-fill-the-log.md) | Fixed | An expiry for a block that had none stays in the log for good |
| [K525](K525-flood-on-full-links.md) | Open | A flood on full links turns other tenants' work away |
| [K526](K526-rivals-with-two-copies.md) | Fixed | An offload of two copies fails behind a rival with no fault |
| [K527](K527-an-eviction-moves-too-much.md) | Open | With racks, a node's eviction moves over twice its share |
| [K531](K531-waits-for-a-second-add-up.md) | Fixed | A call with two copies takes just over 2 s |
| [K541](K541-a-second-write-is-not-shortened.md) | Withdrawn | An expiry does not always reach another write of the block on a node that is away |
| [K545](K545-copies-on-nodes-with-different-dates.md) | Fixed | Copies on nodes whose dates differ go by one node's date |
| [K546](K546-a-distant-rival.md) | Open | An offload waits over 2 s behind a rival whose round trips are slow |
| [K550](K550-store-passes-for-0.9.md) | Fixed | On Valkey, a forger can pass the store off as one of 0.9 |
| [K551](K551-one-copy-is-damaged.md) | Fixed | A block missed if one of its two copies was damaged |
| [K565](K565-failed-commit-of-a-second-copy.md) | Fixed | A drive's failed commit lost blocks that an earlier commit had saved |
| [K566](K566-sick-drive-fails-a-shortening.md) | Fixed | On a fixed list, a sick drive fails an offload that shortens an expiry |
| [K567](K567-second-copy-never-settled.md) | Fixed | A stand-in's second copy may never hear its verdict |
| [K571](K571-slow-miss-after-a-start.md) | Fixed | A miss is slow on lossy links after a node's start |
| [K572](K572-no-room-to-read.md) | Fixed | Blocks on drives miss while retention and unfinished offloads fill memory |
| [K576](K576-a-second-copy-in-doubt.md) | Fixed | A second copy in doubt is not given back |
| [K577](K577-copies-sent-in-vain.md) | Fixed | Second copies are sent in vain to a node whose quota is full |
| [K582](K582-a-node-outlives-its-drive.md) | Fixed | Two copies in a handover (K581), and on a failed drive. |
| [K584](K584-join-forgets-fork-points.md) | Fixed | A join forgets fork points, and matches stop short |
| [K586](K586-late-copy-misses-other-home.md) | Fixed | Some keys of a prompt that got `copies=2` late miss while a rack is away |
| [K604](K604-lossy-node-on-full-links.md) | Open | A lossy node is not told from healthy ones while all links are full |
| [K605](K605-late-reloads-in-a-fleet.md) | Open | In a fleet with nearly full links, many reloads are late |
| [K606](K606-trouble-in-a-large-fleet.md) | Open | In a large fleet, executors ended and healthy nodes were taken for sick |
| [K607](K607-doubt-stays-on-the-old-server.md) | Fixed | On Valkey, a block missed just after `stored` if its hash slot had moved |
| [K610](K610-reads-overtake-owed-expiries.md) | Fixed | Reads overtook the expiries that a node was owed, and a walk forgot a silent owner (K611) |
| [K620](K620-beam-search-drops-terms.md) | Fixed | a beam search is stored with no tenant or expiry |
| [K621](K621-scoring-and-pooling-drop-terms.md) | Fixed | scoring and pooling are stored with no tenant |
| [K622](K622-sglang-endpoints-drop-terms.md) | Fixed | most of SGLang's endpoints store with no tenant |
| [K623](K623-extra-key-spoils-adapter.md) | Fixed | a client stores the base model's pages as an adapter's |
| [K624](K624-adapter-leaks-into-base-blocks.md) | Fixed | blocks of an adapter are stored as the base model's |
| [K625](K625-two-lenders-of-one-slot.md) | Fixed | Two `AsyncExecutor`s on one pool lent the same slot |
| [K626](K626-outgrown-list.md) | Fixed | `erase` and `retire` succeed with a list from before it grew |
| [K627](K627-expiry-misses-second-write.md) | Fixed | An earlier expiry misses a chat's write at another place |
| [K628](K628-expiry-dropped-under-load.md) | Fixed | a busy server drops a request's expiry |
| [K629](K629-consumer-ignores-expiry.md) | Fixed | a consumer ignores a request's expiry |
| [K630](K630-expiry-equal-to-servers.md) | Fixed | vLLM ignores an expiry that equals its server's |
| [K631](K631-sglang-expiry-equal-to-servers.md) | Fixed | SGLang ignores an expiry that equals its server's |
| [K632](K632-expiry-skips-partial-reload.md) | Fixed | an expiry misses the blocks of a partial reload |
| [K633](K633-expiry-misses-spare-keys.md) | Fixed | an expiry misses spare keys |
| [K634](K634-expiry-misses-unlinked-copy.md) | Fixed | On a large quiet list, an earlier expiry never reaches a copy's node |
| [K635](K635-expiry-misses-second-copy.md) | Fixed | An earlier expiry misses a second copy while its owner refills |
| [K636](K636-owed-expiry-late-on-drives.md) | Fixed | A returning node's drive serves expired blocks for seconds |
| [K637](K637-snapshot-undoes-an-earlier-expiry.md) | Fixed | Valkey's restart from a snapshot undid an earlier expiry |
| [K638](K638-restart-after-a-clock-step.md) | Fixed | after a corrected date, a restart revives expired blocks |
| [K639](K639-dead-drive-promised-retention.md) | Fixed | After a drive had died, blocks were reported as retained and then evicted |
| [K640](K640-write-back-stores-erased-tenant.md) | Fixed | write_back stores an erased tenant's pages |
| [K641](K641-recompute-drops-tenant.md) | Fixed | a retracted request is stored with no tenant |
| [K642](K642-blank-secret.md) | Fixed | A blank secret in a file with CRLF let in whoever gave a carriage return |
| [K643](K643-metrics-callers-sicken-a-node.md) | Fixed | Callers of the metrics' port made a node sick, and took 1.2 GB |
| [K644](K644-strangers-hold-the-gateways-seats.md) | Fixed | Callers with no token held all of the gateway's seats |
| [K645](K645-strangers-fill-the-gateways-memory.md) | Fixed | Callers with no token filled the gateway's memory |
| [K646](K646-body-runs-as-a-request.md) | Fixed | A GET's body ran as the next request |
| [K647](K647-erase-in-a-full-data-dir.md) | Fixed | erased bytes stay in a data directory that was once full |
| [K648](K648-sync-after-a-failed-one.md) | Fixed | an erasure trusts the sync after a failed one |
| [K649](K649-wipe-misses-a-failed-sync.md) | Fixed | a drive's wipe overlooks a failed sync |
| [K650](K650-erase-misses-late-drive.md) | Fixed | `erase` succeeds although a drive that was mounted late keeps the bytes |
| [K651](K651-erasure-overlooks-an-undone-drain.md) | Fixed | `erase` passes over a node between `drain --undo` and its start |
| [K652](K652-erasure-in-a-reshard.md) | Fixed | An erasure during a reshard left the blocks in Valkey |
| [K653](K653-erased-bytes-in-buffers.md) | Fixed | erased bytes stay in a node's buffers |
| [K654](K654-late-bytes-after-erase.md) | Fixed | a failed offload's bytes arrive after the erasure, and stay |
| [K655](K655-end-of-a-shrunk-drive.md) | Fixed | erased bytes stay at the end of a drive that was shrunk |
| [K656](K656-drive-file-of-another-user.md) | Fixed | a node writes blocks into another user's kvpact.disk |
| [K657](K657-retire-skips-unopened-drive.md) | Fixed | `retire` passes over a drive that cannot be opened |
| [K658](K658-no-home.md) | Fixed | With no home folder, bans were kept under the working folder |
| [K659](K659-waiting-match-hits-after-retire.md) | Fixed | A waiting match hits after `retire` has succeeded |
| [K660](K660-retired-blocks-move-on.md) | Fixed | vLLM's cache carries blocks into the next generation |
| [K661](K661-restored-key-outlives-its-expiry.md) | Fixed | A key that `RESTORE` brought back was served after its expiry |
| [K662](K662-divided-reload-skips-second.md) | Fixed | A large reload never asks the second copy while its owner refills |
| [K663](K663-lost-rack-evicts-last-copies.md) | Fixed | when one of two racks dies, the other evicts last copies |
| [K664](K664-returning-node-owns-nothing.md) | Fixed | a node that once rebooted returns from the dead owning nothing |
| [K665](K665-join-evicts-a-tenant.md) | Fixed | a join evicts a tenant that is under its quota |
| [K666](K666-giving-racks-evicts.md) | Fixed | giving racks to a running store evicts blocks |
| [K667](K667-second-copies-overrun-a-part.md) | Fixed | with unequal racks, a tenant under its quota loses blocks |
| [K668](K668-read-error-at-a-start.md) | Fixed | A moment of read errors at a start made a drive open as empty |
| [K669](K669-read-error-in-a-wipe.md) | Fixed | One read error in an erasure zeroed another tenant's retained blocks |
| [K670](K670-read-error-in-a-reload.md) | Fixed | One read error in a reload dropped sound retained blocks |
| [K671](K671-bad-sector-and-neighbours.md) | Fixed | One bad sector cost up to 256 neighbouring blocks |
| [K672](K672-slow-drive-splits-the-node.md) | Fixed | a drive that is slow at boot is rejected as another node's |
| [K673](K673-late-mount-spoils-the-log.md) | Fixed | a drive that is mounted late has its log spoiled |
| [K674](K674-failed-sync-not-made-up.md) | Fixed | The blocks of a failed sync were never written again |
| [K675](K675-torn-log-emptied-a-drive.md) | Fixed | A torn append to its log emptied a whole drive |
| [K676](K676-restart-trimmed-renewed-blocks.md) | Fixed | With a quota, a restart dropped blocks whose retention had been renewed |
| [K677](K677-renewal-jammed-the-ring.md) | Fixed | One renewal stopped a full, healthy drive from taking any block |
| [K678](K678-quota-dropped-the-used-prompt.md) | Fixed | At its quota, a tenant lost its most used prompt first |
| [K679](K679-expired-blocks-held-quota.md) | Fixed | Expired blocks used up a quota on drives |
| [K680](K680-quota-emptied-the-first-drive.md) | Fixed | A quota emptied the first drive before it touched the second |
| [K681](K681-refused-erasure-strikes-later.md) | Fixed | an erasure that every node refused takes effect later |
| [K682](K682-drain-of-a-silent-node-succeeds.md) | Fixed | `drain` succeeds for a node that has only fallen silent |
| [K683](K683-emptied-etcd-ends-a-drain.md) | Fixed | `drain` succeeds if etcd is emptied meanwhile |
| [K684](K684-hook-gives-up.md) | Fixed | a pause of etcd ends the chart's drain hook |
| [K685](K685-copy-in-dead-nodes-rack.md) | Fixed | Matches miss a copy in the rack of its dead owner |
| [K686](K686-one-copy-after-longer-list.md) | Fixed | after an erasure and a longer list, two copies are confirmed with one |
| [K687](K687-match-names-single-write.md) | Fixed | A match names a chat's other write, which has one copy |
| [K688](K688-match-names-unretained-write.md) | Fixed | A match names the write that is not retained |
| [K689](K689-drive-missed-a-second-copy.md) | Fixed | A drive kept a block with two copies as single |
| [K690](K690-join-hides-second-copies.md) | Fixed | A join while a rack is away hides second copies |
| [K691](K691-retention-misses-spare-keys.md) | Fixed | retention misses spare keys |
| [K692](K692-prefill-not-renewed-after-pause.md) | Fixed | a prefill that reaches a paused decoder is never renewed |
| [K693](K693-retention-behind-lost-prefix.md) | Fixed | pages behind a lost prefix are not retained |
| [K694](K694-retention-after-update.md) | Fixed | the first short request after an update is not retained |
| [K695](K695-repeated-rid-misses.md) | Fixed | a request that comes again under its `rid` misses |
| [K696](K696-slow-drive-missed.md) | Fixed | On a slow drive, reloads with no deadline missed |
| [K697](K697-restarted-leaver-evicts-tenants.md) | Fixed | a draining node that restarts without etcd evicts every tenant with a quota |
| [K698](K698-later-twin-wins.md) | Fixed | a copy of a directory replaces a paused node, and the original exits |
| [K699](K699-drive-takes-bans-along.md) | Fixed | a rebooted node takes its bans to another etcd |
| [K700](K700-wrong-store-name.md) | Fixed | one start under another store's name gives that store the node's blocks |
| [K701](K701-old-erasure-takes-new-blocks.md) | Fixed | an old erasure that is brought back to an emptied store takes newer blocks |
| [K702](K702-drain-took-retention-off-drives.md) | Fixed | A drain left retentions in memory alone that had been safe on drives |
| [K703](K703-renewals-emptied-a-drive.md) | Fixed | Renewals alone pushed the blocks off a drive that was 2% full |
| [K704](K704-stale-ledger-hid-drive-copies.md) | Fixed | After a power cut, a stale data directory made a drive's blocks miss once |
| [K705](K705-ban-hits-another-model.md) | Fixed | `retire --model` hits another model too |
| [K706](K706-repeated-key-stalls-a-node.md) | Fixed | an offload that repeats one key 4,096 times stops its node for 10 to 48 s |
| [K707](K707-new-executor-forgets-the-cluster.md) | Fixed | After a scale-in, a replaced executor never finds the Valkey cluster |
| [K708](K708-unmounted-drive-splits-the-node.md) | Fixed | after one start without its drive, a node refuses to start with it |
| [K709](K709-bad-sector-kills-the-node.md) | Open | a bad sector in kvpact.blocks kills the node |
| [K710](K710-bad-sector-in-the-ledger.md) | Fixed | a bad sector in the ledger kills the node at every start |
| [K711](K711-restart-pinned-all-memory.md) | Fixed | After a restart without its drive, retention pinned all of a node's memory |
| [K712](K712-old-node-in-an-upgraded-store.md) | Fixed | a node of an earlier release rejoins an upgraded store |
| [K713](K713-saving-a-ban-freezes-the-executor.md) | Fixed | Shortening an expiry froze the executor if one Valkey server took no connections |
| [K714](K714-backport-stops-executors.md) | Fixed | With an old backport such as `pathlib` installed, no executor started |
| [K715](K715-reinstall-splits-an-executor.md) | Fixed | After a reinstall and a keeper's death, two executors shared one memory |
| [K716](K716-endless-carrying.md) | Fixed | An idle node copied retained blocks without end |
| [K717](K717-catalogs-thread-dies.md) | Fixed | One odd timeout killed a catalog's thread, and all its callers hung |
| [K718](K718-rebooted-minority-evicts.md) | Fixed | once nodes have rebooted, a minority declares the rest dead |
| [K719](K719-restore-revives-a-dead-node.md) | Fixed | a restored etcd gives a dead node its share |
| [K720](K720-large-pool-outlasts-two-seconds.md) | Fixed | With large pools, calls end over 2 s after an executor's fault |
| [K721](K721-late-rank-waits-for-failed-call.md) | Fixed | After an executor dies, a late rank waits for all of `peer_timeout_s` |
| [K722](K722-renewing-match-waits-twice.md) | Fixed | A match with `retain_s` ends 2.7 s after the store pauses |
| [K723](K723-slow-store-queues-requests.md) | Open | on a slow store, SGLang's requests wait out each other's deadlines |
| [K724](K724-expiring-at-once-on-valkey.md) | Fixed | On Valkey, `expire_s=0` always failed in a replica across machines |
| [K725](K725-gone-drains-a-live-node.md) | Fixed | a second `drain --gone` drains the healthy node at that address |
| [K726](K726-bad-sector-in-a-log.md) | Fixed | A bad sector in its log kept a drive out for good |
| [K727](K727-retired-blocks-kept-room.md) | Fixed | Retired blocks kept their room for retention on drives |
| [K728](K728-retention-beat-the-quota.md) | Fixed | With eight drives, a tenant retained three times its quota |
| [K729](K729-second-copies-exceed-the-share.md) | Open | With unequal racks, one tenant's second copies pin 80% of a node |
| [K730](K730-quota-after-longer-list.md) | Fixed | after a list grows, the new nodes keep no quota |
| [K731](K731-short-of-copies-for-good.md) | Fixed | after a list changes, blocks count as short of a copy for good |
| [K732](K732-empty-node-finishes-the-upgrade.md) | Fixed | a listed node that starts empty during an upgrade finishes it alone |
| [K733](K733-old-store-half-upgraded.md) | Fixed | a store of 0.8 gets the newest format without `kvpact upgrade` |
| [K734](K734-new-store-forgets-nodes.md) | Fixed | a store that is founded anew forgets its dead and drained nodes |
| [K735](K735-reboot-needs-etcd.md) | Fixed | a node that reboots while etcd is down serves nothing |
| [K736](K736-new-etcd-addresses.md) | Fixed | nodes do not note etcd's new addresses |
| [K737](K737-drive-fills-its-file-system.md) | Fixed | a drive that does not fit fills its file system every 3 s |
| [K738](K738-waits-that-end-together.md) | Fixed | Thousands of waits that end together hold up other calls |
| [K739](K739-wait-overlooks-stored-chain.md) | Fixed | A wait ends 0.95 s after its chain is stored |
| [K740](K740-streams-hide-errors.md) | Fixed | a streamed answer has no `kvpact_error` |
| [K741](K741-examples-raise-on-a-hit.md) | Fixed | Two examples of the manual raised on a hit |
| [K742](K742-damage-raised-no-alert.md) | Fixed | Damaged blocks on a drive raised no alert |
| [K743](K743-idle-gateway-stays-ready.md) | Fixed | An idle gateway stayed ready while all nodes were silent |
| [K744](K744-tls-files-blamed-on-etcd.md) | Fixed | Unusable TLS files were blamed on etcd |
| [K745](K745-line-end-in-a-path.md) | Fixed | a path that ends in a carriage return makes a new drive |
| [K746](K746-token-with-a-bom.md) | Fixed | A token file with a BOM locked the routers out |
| [K747](K747-secrets-delete-each-others-blocks.md) | Fixed | On Valkey, replicas with different secrets delete each other's blocks |
| [K748](K748-audit-missed-stored-blocks.md) | Open | Two runs of the audit missed stored blocks |
| [K749](K749-quota-with-part-of-a-list.md) | Fixed | `quota` and `upgrade` succeed with part of a fixed list |
| [K750](K750-written-again-for-a-quota.md) | Fixed | A tenant was over its quota on a drive for 1 s in every 10 |
| [K751](K751-two-copies-end-late.md) | Fixed | An offload of two copies ends after its deadline |
| [K752](K752-long-reload-hits-after-retire.md) | Fixed | A queued reload hits after `retire` has succeeded |
| [K753](K753-long-offload-shortens-late.md) | Fixed | An earlier expiry runs from a long offload's end |
| [K754](K754-open-offloads-overrun-a-quota.md) | Fixed | the open offloads of a tenant with a quota evict other tenants' blocks |
| [K755](K755-leaver-takes-second-copies-along.md) | Fixed | a node that is drained during an offload leaves with its second copies |
| [K756](K756-old-replica-misses-expiring-blocks.md) | Fixed | A replica of 0.9 misses every large block with an expiry |
| [K757](K757-long-offload-uses-up-retention.md) | Fixed | A long offload reports `retained` for a time that is over |
| [K758](K758-second-wait-for-a-rival.md) | Fixed | Offloads of growing prefixes fail as `rival_write` |
| [K759](K759-checksums-of-twins-fail-offloads.md) | Fixed | If ranks share a shard, a burst of offloads fails on healthy nodes |
| [K760](K760-long-rivals-on-valkey.md) | Fixed | On Valkey, racing offloads of over 5 s failed each other's blocks |
| [K761](K761-brief-expiry-with-two-copies.md) | Fixed | An offload of two copies fails if its blocks expire before it ends |
| [K762](K762-idle-list-repairs-nothing.md) | Fixed | listed nodes that restart while no replica runs repair no copy |
| [K763](K763-eviction-hides-second-copy.md) | Fixed | An owner that has evicted a block hides its second copy |
| [K764](K764-idle-dead-drive.md) | Fixed | A dead drive that nobody read never counted as lost |
| [K765](K765-past-home-behind-second-write.md) | Fixed | A match skips a past home behind a chat's second write |
| [K766](K766-retention-misses-other-home.md) | Fixed | A match's retention misses the keys of earlier matches |
| [K767](K767-ban-misses-another-releases-library.md) | Fixed | On Valkey, a replica of another release hit a generation after `retire` |
| [K768](K768-valkeys-crash-undoes-an-erasure.md) | Fixed | A crash of Valkey undid an erasure that had been confirmed |
| [K769](K769-sweep-expires-restored-blocks.md) | Fixed | An erasure on Valkey deleted other tenants' restored blocks |
| [K770](K770-retire-overlooks-readers.md) | Fixed | On Valkey, `retire` did not see that a generation was being reloaded |
| [K771](K771-drained-node-rejoins.md) | Fixed | a drained node rejoins when a reboot empties its directory |
| [K772](K772-deleted-drive-file.md) | Fixed | a node whose drive file was deleted goes on promising retention |
| [K773](K773-refused-command-writes-to-etcd.md) | Fixed | a command with a wrong secret fails, but takes effect through etcd |
| [K774](K774-last-two-nodes-drained.md) | Fixed | two drains at once of the last two nodes are both accepted |
| [K775](K775-new-secret-locks-routers-out.md) | Fixed | The documented change of the secret locked catalogs and gateways out |
| [K776](K776-line-end-in-a-tenants-name.md) | Fixed | `erase` and `quota` succeed for a name that ends in a carriage return |
| [K777](K777-silent-racks-add-up.md) | Fixed | With several racks silent, a reload takes 3 s |
| [K778](K778-drain-evicts-a-tenant.md) | Fixed | a drain evicts a tenant that is under its quota |
| [K779](K779-unreachable-leaver.md) | Fixed | the drain of an empty node with another secret never ends |
| [K780](K780-retired-model-on-a-restarted-node.md) | Fixed | `retire --model` passes over a node that has restarted |
| [K781](K781-upgrade-overlooks-a-drained-node.md) | Fixed | `upgrade` overlooks a drained node that runs the earlier release |
| [K782](K782-newcomer-owns-before-it-serves.md) | Fixed | a joining node gets its share before it can serve |
| [K783](K783-erasure-before-a-saved-era.md) | Fixed | On a restarted Valkey server, an erasure could erase nothing |
| [K784](K784-sweep-resets-the-lru-order.md) | Fixed | An erasure made a full Valkey server evict its newest blocks |
| [K785](K785-small-quota-hangs-a-drain.md) | Fixed | a drain never ends if a taker's part of a quota is under one block |
| [K786](K786-returned-leaver-stays-up.md) | Fixed | a drained node that returns while etcd is away never exits |
| [K787](K787-erasure-passes-over-a-replica.md) | Fixed | An erasure was confirmed while a Valkey replica was cut off |
| [K788](K788-sparse-drive.md) | Fixed | a drive that is restored from a sparse copy does not take its space |
| [K789](K789-drain-misses-its-undoing.md) | Fixed | a waiting `drain` that is undone says that it will go on |
| [K790](K790-media-uuid-crosses-tenants.md) | Fixed | two tenants' media with one `uuid` are taken for the same |
| [K791](K791-longrope-spoils-pages.md) | Fixed | with longrope, a long prompt spoils the pages of short ones |
| [K792](K792-streaming-session-not-retained.md) | Fixed | a streaming session's pages are not retained |
| [K793](K793-streaming-session-ends-server.md) | Fixed | a streaming session's second turn ends the server |
| [K794](K794-retention-waits-for-last-page.md) | Fixed | retention waits for a request's last page |
| [K795](K795-paused-node-prolongs-a-wait.md) | Open | A paused node prolongs a short wait |
| [K796](K796-drain-spreads-damage.md) | Fixed | a drain deletes the only sound copy of a block |
| [K797](K797-dead-drive-lost-retained-pairs.md) | Fixed | After a drive had died, retained blocks with two copies were evicted at their owner |
| [K798](K798-repeated-expiry-ends-newer-writes.md) | Fixed | a repeated expiry ends newer writes |
| [K799](K799-early-abort-ends-sharing.md) | Fixed | an expiry before the first step ends all sharing |
| [K800](K800-switch-stops-a-chats-offloads.md) | Fixed | a chat that spans a new generation is no longer offloaded |
| [K801](K801-pause-hides-a-lost-expiry.md) | Fixed | a paused server does not repeat an expiry |
| [K802](K802-copies-dropped-under-load.md) | Fixed | a busy server drops `kvpact_copies` |
| [K803](K803-sglang-pages-move-on.md) | Fixed | SGLang's cache carries pages into the next generation |
| [K804](K804-streamed-input-loses-cache.md) | Fixed | streamed input no longer hits vLLM's own cache |
| [K805](K805-plugin-list-turns-caches-off.md) | Fixed | a server without the plugin starts, and caches nothing |
| [K806](K806-absent-node-stops-offloads.md) | Fixed | One absent node stops a tenant's expiring offloads |
| [K807](K807-old-node-is-owed-nothing.md) | Fixed | A new replica owes a node of 0.10 no expiry |
| [K808](K808-census-ends-without-a-node.md) | Fixed | An expiry misses a node that was away throughout the census |
| [K809](K809-damaged-leaver-spoils-a-copy.md) | Fixed | a damaged leaver makes a keeper give up its sound copy |
| [K810](K810-unrelated-node-fails-offloads.md) | Fixed | An unrelated node fails offloads that shorten nothing |
| [K811](K811-expiry-misses-unopened-drive.md) | Fixed | An earlier expiry misses a drive that cannot be opened |
| [K812](K812-old-replica-drops-debts.md) | Fixed | A replica of 0.10 drops unpaid debts from the log |
| [K813](K813-longer-list-erases-new-blocks.md) | Fixed | after a list grows, an old erasure takes new blocks |
| [K814](K814-unlisted-drive-emptied-another.md) | Fixed | A drive that could not be trimmed yet cost a tenant all its blocks on the others |
| [K815](K815-retries-stopped-writes.md) | Fixed | Repeated reads of slow bad sectors kept a drive from writing |
| [K816](K816-dead-drive-and-no-id.md) | Fixed | a node that has always had a dead drive gets a new id in each container |
| [K817](K817-erase-times-out-on-a-data-dir.md) | Fixed | `erase` fails if a data directory takes over 19 s to read |
| [K818](K818-slow-drive-finishes-the-upgrade.md) | Fixed | after a reboot with a slow drive, a listed node cannot go back to 0.10 |
| [K819](K819-passing-error-punches-holes.md) | Fixed | read errors that pass destroy blocks in a data directory |
| [K820](K820-second-boot-doubles-a-wrong-date.md) | Fixed | a date that is ahead at every boot ends live blocks |
| [K821](K821-slow-drive-revives-expired.md) | Fixed | a slow drive hides the note of the clock, and expired blocks hit |
| [K822](K822-stray-list-changes-the-quota.md) | Fixed | a replica with a wrong list changes a quota |
| [K823](K823-stray-list-hides-a-node.md) | Fixed | a stray replica lets `erase` succeed with part of a list |
| [K824](K824-waitaof-on-a-new-connection.md) | Fixed | An erasure did not wait for Valkey's append-only file |
| [K825](K825-retire-overlooks-another-release.md) | Fixed | On Valkey, `retire` did not see replicas of another release |
| [K826](K826-replicas-snapshot-undoes-an-erasure.md) | Fixed | A Valkey replica's own snapshot can undo an erasure |
| [K827](K827-reset-statistics-hide-a-snapshot.md) | Fixed | After `CONFIG RESETSTAT`, an erasure can overlook Valkey's snapshot |
| [K828](K828-full-valkey-cannot-be-erased.md) | Fixed | On a full Valkey server without `CONFIG`, an erasure deleted nothing |
| [K829](K829-scrapers-connection-closes-silently.md) | Fixed | A scraper that reused its connection failed |
| [K830](K830-moves-crawl-above-drives.md) | Fixed | moves crawl between nodes with drives |
| [K831](K831-undo-revives-a-gone-node.md) | Fixed | a second `drain --undo` revives a node that was given up on |
| [K832](K832-failed-offload-makes-no-copy.md) | Fixed | a node's pause leaves a request's blocks with one copy |
| [K833](K833-read-error-ends-the-data-dir.md) | Fixed | after one passing read error, a data directory keeps no later block |
| [K834](K834-hit-without-a-cut-off-node.md) | Fixed | A hit is confirmed without a node that is cut off |
| [K835](K835-expiry-passes-paused-valkey.md) | Fixed | on Valkey, an expiry passes over a paused server |
| [K836](K836-one-node-fails-a-debt.md) | Fixed | New blocks fail if the node that is to log a debt cannot |
| [K837](K837-reused-address-cancels-an-expiry.md) | Fixed | A dead node whose address was reused was owed no earlier expiry |
| [K838](K838-stop-as-long-as-the-lead.md) | Fixed | A node that was stopped for as long as its clock was ahead revived expired blocks |
| [K839](K839-new-racks-evict-from-drives.md) | Fixed | Moves evict blocks from drives that are nearly full |
| [K840](K840-erase-claims-unconfirmed-deletion.md) | Fixed | `kvpact erase` says that Valkey has deleted blocks when no server has confirmed |
| [K841](K841-peek-counts-as-use-on-valkey.md) | Fixed | On Valkey, a router's peek makes a generation seem in use |
| [K842](K842-servers-copies-miss-its-hits.md) | Fixed | a server's `copies=2` does not reach the blocks that it reloads |
| [K843](K843-media-hashes-cross-tenants.md) | Fixed | two tenants' media with the same `mm_hashes` are taken for the same |
| [K844](K844-ban-enters-only-the-commands-list.md) | Fixed | a ban given with the nodes of two lists never reaches a restored node |
| [K845](K845-respelled-list-loses-eras.md) | Fixed | after an erasure and a list that is spelled anew, two copies are confirmed with one |
| [K846](K846-undo-revives-a-dead-id.md) | Fixed | `drain --undo HOST:PORT` revives an id that was given up on |
| [K847](K847-brief-hang-skips-repair.md) | Fixed | A drive that hangs briefly during a repair leaves blocks with one copy |
| [K848](K848-retained-long-prompt-stalls-executor.md) | Fixed | Matches of a long retained prompt stall the executor |
| [K849](K849-shortened-prompt-stalls-valkey.md) | Fixed | On Valkey, reading a long prompt that has an earlier expiry stalls the server |
| [K850](K850-repeated-key-with-expiry-stalls-node.md) | Fixed | an offload that repeats one key 4,096 times stops a node, if it has an expiry or the node a drive |
| [K851](K851-one-node-drains-the-earlier-release.md) | Fixed | one node drains all nodes of 0.10, with no `kvpact upgrade` |
| [K852](K852-undo-is-refused-after-a-reboot.md) | Fixed | `drain --undo HOST:PORT` is refused if the machine has ever rebooted |
| [K853](K853-node-back-in-its-list-serves-erased.md) | Fixed | a node that was out of a list during an erasure serves the blocks once it is back |
| [K854](K854-list-grown-with-the-upgrade.md) | Fixed | a list that grows together with the upgrade keeps no quota and no eras |
| [K855](K855-refreshed-backup-is-empty.md) | Fixed | a backup that is brought up to date by file times restores an empty node |
| [K856](K856-restart-revives-forgotten-write.md) | Fixed | A restart revives a write that a drive had forgotten |
| [K857](K857-drain-leaves-unread-blocks.md) | Fixed | A drain ends without the blocks that a drive cannot read just then |
| [K858](K858-gone-forgets-only-one-id.md) | Fixed | `drain --gone HOST:PORT` forgets only the first dead id of that address |
| [K859](K859-name-with-a-space-cannot-be-erased.md) | Fixed | a tenant whose name ends in a space cannot be erased once the nodes have forgotten it |
| [K860](K860-valkey-crash-undoes-earlier-expiry.md) | Withdrawn | A crash or failover of Valkey can undo an earlier expiry |
| [K861](K861-removed-key-blocks-stay.md) | Fixed | A block whose encryption key was removed is not stored again |
| [K862](K862-valkey-debts-run-out.md) | Fixed | On Valkey, the room for expiries that absent servers are owed runs out |
| [K863](K863-dates-were-far-ahead.md) | Fixed | Expiring offloads fail after all dates were far ahead |
| [K864](K864-erase-passes-for-an-uncalled-part.md) | Fixed | `erase` succeeds for a part of a fixed list that no replica has called |
| [K865](K865-scale-in-deletes-undrained-claims.md) | Fixed | a scale-in deletes the volumes of a node that was not drained |
| [K866](K866-silent-check-of-a-list-passes.md) | Fixed | a node that does not answer the check of a list counts as having passed it |
| [K867](K867-forgotten-node-misses-bans.md) | Open | a node that the store has forgotten, and that still runs, misses later bans |
| [K868](K868-valkey-expiry-misses-other-place.md) | Fixed | On Valkey, an earlier expiry misses a write of the block at another place |
| [K869](K869-servers-expiry-misses-unawaited-hits.md) | Fixed | a vLLM server's `expire_s` misses the hits that a request did not wait for |
| [K870](K870-waiting-match-holds-up-answers.md) | Fixed | one request's wait for a prefill holds up the offloads of all answers |
| [K871](K871-late-expiry-ends-later-write.md) | Fixed | An earlier expiry that comes late ends a later write |
| [K872](K872-expiry-misses-write-to-hung-drive.md) | Fixed | An earlier expiry misses a write that is on its way to a drive |
| [K873](K873-offloads-retention-misses-other-home.md) | Open | An offload's retention misses a shared prompt's other home |
| [K874](K874-moves-make-a-flood.md) | Fixed | A move makes a quiet tenant a flood |
| [K875](K875-capacity-empties-directory.md) | Fixed | Another `--capacity` empties a data directory |
| [K876](K876-retained-spoke-of-one-copy.md) | Fixed | `retained` speaks only of the first copy |
| [K877](K877-blanket-drops-retained-blocks.md) | Fixed | A node that misses too many earlier expiries drops blocks that none of them named |
| [K878](K878-new-tenants-stall-a-node.md) | Fixed | Many new tenants stall a node |
| [K879](K879-longest-expiry-fails.md) | Fixed | After nine rising values, a tenant's longest expiry fails while a node is away |
| [K880](K880-one-query-stalls-gateway.md) | Fixed | one query with an odd recipe stops the gateway for over 15 s |
| [K881](K881-recipe-misses-expiring-requests.md) | Open | SGLang's recipe forecasts no hit for a request that names an expiry |
| [K882](K882-node-moves-while-etcd-is-down.md) | Fixed | a node that changes its address while etcd is down is not found |
| [K883](K883-debt-ends-later-writes-of-0-10.md) | Fixed | On Valkey, a debt ends later writes of release 0.10 |
| [K884](K884-second-write-lost-with-the-first.md) | Fixed | On Valkey, a block's second write is lost when the first expires |
| [K885](K885-router-blind-after-change-of-secret.md) | Fixed | On Valkey, a router with the old secret finds no new block |
| [K886](K886-restart-ends-grace-for-plain-links.md) | Fixed | An empty restart of Valkey makes new machines refuse plain links too early |
| [K887](K887-all-keepers-paused.md) | Open | Calls wait while the executor and all its keepers are paused |
| [K888](K888-waiter-behind-several-long-rivals.md) | Fixed | An offload behind several long rivals can still fail as `rival_write` |
| [K889](K889-unrelated-quota-spreads.md) | Fixed | an unrelated list's quota spreads through a node with no folders |
| [K890](K890-ban-spreads-through-a-lent-node.md) | Fixed | a ban spreads to an unrelated list through a lent node |
| [K891](K891-members-with-only-drives-withhold.md) | Fixed | members with drives and no data directory withhold their blocks after a plain restart |
| [K892](K892-debts-stall-living-valkey-servers.md) | Fixed | With one Valkey server dead, debts stall the others |
| [K893](K893-expiry-misses-slot-on-its-way.md) | Fixed | An earlier expiry misses a write on its way to a new Valkey server |
| [K894](K894-roll-drops-retained-blocks.md) | Fixed | A roll from 0.10 under load drops a quiet tenant's retained blocks |
| [K895](K895-every-reboot-drops-expiring-blocks.md) | Fixed | After a date was once far ahead, every reboot drops all expiring blocks |
| [K896](K896-second-reboot-forgets-debts.md) | Fixed | A second reboot revives expired blocks on a drive that was out |
| [K897](K897-removed-drive-burdens-the-others.md) | Fixed | The debts for a drive that is gone for good cost the node's other drives blocks |
| [K898](K898-date-set-back-drops-expiring-blocks.md) | Fixed | a reboot with an earlier date drops all blocks that have an expiry |
| [K899](K899-full-copying-file-system.md) | Fixed | on a full ZFS or btrfs, a restart loses blocks that were confirmed |
| [K900](K900-restored-drive-in-new-container.md) | Fixed | a drive that is restored into a new container serves erased blocks |
| [K901](K901-expiry-in-a-call-fails-second-copy.md) | Fixed | an offload of two copies fails if its stored block expires during the call |
| [K902](K902-offload-fails-after-a-migration.md) | Fixed | An offload fails just after a Valkey migration that succeeded |
| [K903](K903-thousands-of-libraries.md) | Fixed | Saved entries leave thousands of function libraries on Valkey |
| [K904](K904-media-uuid-used-twice.md) | Fixed | a media `uuid` that is used twice names the earlier media on every server |
| [K905](K905-shrink-drops-retained-blocks.md) | Fixed | a smaller `--capacity` drops retained blocks |
| [K906](K906-shrink-leaves-erased-bytes.md) | Fixed | after a smaller `--capacity`, an erasure leaves bytes in kvpact.blocks |
| [K907](K907-renewal-of-a-write-in-doubt.md) | Fixed | A renewal of a write in doubt says `retained`, and renews nothing |
| [K908](K908-media-hash-spoils-a-tenants-blocks.md) | Fixed | a wrong `mm_hashes` with no tenant spoils a tenant's blocks |
| [K909](K909-sglang-expiry-lost-in-a-fault.md) | Fixed | an SGLang server's expiry is lost in a short fault |
| [K910](K910-decoder-drops-the-image.md) | Fixed | a vLLM 0.31 decode server answers without the request's image |
| [K911](K911-stop-string-hides-the-error.md) | Fixed | an answer that ends at a stop string has no `kvpact_error` |
| [K912](K912-sglang-expiry-misses-other-keys.md) | Fixed | an SGLang server's expiry misses pages under the other kind of key |
| [K913](K913-servers-expiry-misses-recomputed-blocks.md) | Fixed | a vLLM server's expiry misses blocks that it computes again during a fault |
| [K914](K914-sglang-retention-lost-in-a-fault.md) | Fixed | SGLang's retention is lost in a short fault |
| [K915](K915-sglang-128-retentions.md) | Fixed | only 128 of SGLang's retentions wait for their pages |
| [K916](K916-restart-forgets-a-share-of-writes.md) | Fixed | a restart drops the savings of `--disk-writes 10%` |
| [K917](K917-waitaof-answers-early.md) | Fixed | On Valkey, an erasure is confirmed before the append-only file is synced |
| [K918](K918-more-memory-overflows-the-drives.md) | Fixed | a node with more memory is given more than its drives hold |
| [K919](K919-drive-returns-after-a-stand-in.md) | Fixed | A drive that is given back after a stand-in serves expired blocks |
| [K920](K920-restart-hides-new-blocks.md) | Fixed | a node that withholds its old blocks also hides its new ones after a restart |
| [K921](K921-copies-on-valkey-are-read-back.md) | Fixed | two copies on Valkey are tried for a minute, with no error |
| [K922](K922-prefills-error-bars-the-decoder.md) | Fixed | a prefill's `kvpact_error` bars its decoder from the store |
| [K923](K923-shortenings-fill-the-line.md) | Fixed | On Valkey with an append-only file, many shortenings at once fail, and matches miss |
| [K924](K924-sglang-drops-owed-times.md) | Withdrawn | a busy SGLang server drops the times that it owes during a fault |
| [K925](K925-replaced-drive-burdens-the-new-one.md) | Fixed | A drive that was once replaced costs the new one its retained blocks |
| [K926](K926-once-full-directory-stores-nothing.md) | Fixed | a data directory that was once full takes no block until a restart |
| [K927](K927-waiting-match-needs-pttl.md) | Fixed | With the manual's ACL rules, a match that waits took a Valkey server out of use |
| [K928](K928-restart-evicts-for-a-quota.md) | Fixed | a node that restarts while the other rack is down evicts for a quota |
| [K929](K929-open-reload-hits-after-a-ban.md) | Fixed | on Valkey, an open reload hits just after a ban |
| [K930](K930-old-erasure-takes-new-blocks.md) | Fixed | on Valkey, an old erasure takes newer blocks |
| [K931](K931-repeated-key-stalls-valkey.md) | Fixed | an offload that repeats one key thousands of times stalls Valkey |
| [K932](K932-old-node-on-an-upgraded-list.md) | Fixed | a node of 0.10 serves on an upgraded fixed list |
| [K933](K933-stalled-connection-ends-late.md) | Fixed | An offload on a stalled connection used nearly all of its 2 s |
| [K934](K934-timed-reboot-counts-twice.md) | Fixed | A timed reboot counts again at the next one |
| [K935](K935-evicted-node-is-not-told-its-time.md) | Fixed | In etcd, a node that was evicted is not told how long its reboot took |
| [K936](K936-restart-ends-the-timing-of-a-reboot.md) | Fixed | After a restart, a rebooted node ignores how long it was away |
| [K937](K937-map-change-hides-a-second-home.md) | Fixed | A match during which the map changes misses a stored chat |
| [K938](K938-new-life-behind-a-partition.md) | Withdrawn | A longer life that is first used behind a partition escapes a confirmed expiry |
| [K939](K939-slew-lengthens-a-reboot.md) | Fixed | A slew of a replica's date moves a rebooted node's clock ahead |
| [K940](K940-newcomers-hide-the-last-copy-from-an-heir.md) | Fixed | Nodes that join while heirs refill hide the last copies of pairs |
| [K941](K941-slew-counts-a-timed-reboot-again.md) | Fixed | A slew of a node's date counts its timed reboot again |
| [K942](K942-node-that-has-left-is-refilled.md) | Fixed | A node that left a list and was emptied is refilled, and later serves erased blocks |
| [K943](K943-returned-list-lacks-an-era.md) | Fixed | After `erase --gone`, a list of two that returns cannot store that tenant's second copies |
| [K944](K944-refusal-is-taken-for-silence.md) | Fixed | `drain --gone` without the secret gives up on a running node |
| [K945](K945-task-waits-for-a-free-slot.md) | Fixed | A task waits for ever for a slot that is free |
| [K946](K946-waiting-match-outlasts-logged-expiry.md) | Fixed | On Valkey, a match that waits reported hits after a time that only the log had |
| [K950](K950-opening-replica-refuses-for-another-node.md) | Open | A replica that is opening refuses calls for another node's fault |
| [K951](K951-time-namespace-moves-the-clock.md) | Fixed | A restart in a time namespace moves a node's clock |
| [K952](K952-idle-list-is-not-repaired.md) | Fixed | A list that no replica uses is not repaired once another list has been used |
| [K953](K953-node-far-over-its-part-of-a-quota.md) | Open | A node has six times its part of a quota a minute after a fault |
| [K954](K954-spare-is-refilled-after-going-back.md) | Fixed | A spare that was emptied is refilled after a return to the earlier list, and later serves erased blocks |
| [K955](K955-second-reboot-keeps-the-old-lag.md) | Fixed | A second reboot with a date that is less far behind ends blocks early |
| [K956](K956-frozen-uptime-serves-late.md) | Fixed | A node whose uptime stands still serves blocks late |
| [K957](K957-misplaced-tenant.md) | Fixed | A tenant in the wrong field of a request is ignored |
| [K958](K958-no-secret-lifts-the-checks.md) | Fixed | With no secret, a rank uses a remote Valkey with neither TLS nor tags |
| [K959](K959-quoted-false-trusts-the-network.md) | Fixed | The chart takes `trustedNetwork: "false"` as true |
| [K960](K960-cached-tokens.md) | Fixed | `cached_tokens` counts tokens that were computed |
| [K961](K961-tenants-hits-count-matches.md) | Fixed | A tenant's hits count matches, and leave out reloads from a drive |
| [K962](K962-expired-bytes-stay.md) | Fixed | An expired block's bytes stay on an idle drive for good |
| [K963](K963-plain-keys-after-a-switch.md) | Fixed | After a switch, plain keys are stored under the new weights |
| [K964](K964-node-hangs-when-memory-is-refused.md) | Open again | A node that is refused memory hangs, and keeps its port |
| [K965](K965-one-round-trip-for-all-paths.md) | Fixed | A node judges all paths by its nearest one |
| [K966](K966-inbound-loss.md) | Open | A node that is broken only inbound stays in use |
| [K967](K967-absent-node-idles-its-group.md) | Fixed | One absent node idles three healthy ones |
| [K968](K968-shared-prefix-moves-many-times.md) | Fixed | Requests that share a prefix each reload it, and each offload it |
| [K969](K969-long-reload-cut.md) | Fixed | A long reload is cut at 10 s |
| [K970](K970-short-reloads-wait.md) | Open | Short reloads wait behind a long one, and the store is blamed |
| [K971](K971-long-reload-holds-the-scheduler.md) | Open | Ordering a long reload holds vLLM's scheduler |
| [K972](K972-wait-outlives-its-request.md) | Fixed | A wait for a prefill outlives its request, and keeps an idle engine stepping |
| [K973](K973-window-blocks-fill-the-store.md) | Open | Models with sliding windows store five to six times what the next turn reads |
| [K974](K974-python-3-13-refuses-an-authority.md) | Fixed | Python 3.13 refuses a certificate authority that 3.11 accepts |
| [K975](K975-waits-cost-steps.md) | Open | On a busy vLLM a miss costs a step, and a hit three, which the deadline ignores |
| [K996](K996-shared-machine-stands-still.md) | Fixed | After a machine with a rank and a node has stood still, its first reads can be late |
| [K1006](K1006-unread-key-is-never-sifted.md) | Fixed | On Valkey, a replaced write of 0.7 is served if its server could not show it at the upgrade |
| [K1036](K1036-drain-among-full-pairs-never-ends.md) | Fixed | A drain among full nodes with two copies may never end |
| [K1046](K1046-found-write-expires.md) | Open | On Valkey, an offload fails if the write that it finds expires during the call |
| [K1153](K1153-reboot-ends-a-foreign-ban.md) | Fixed | A reboot of one node ends a ban from an earlier list |
| [K1154](K1154-copies-escape-withholding.md) | Fixed | Copies that a restored node makes or hands over pass for new |
| [K1155](K1155-old-date-vouches.md) | Fixed | A node whose date is behind vouches for a restored one |
| [K1156](K1156-snapshot-passes-for-a-restart.md) | Fixed | A volume that is rolled back to a snapshot passes for a restart |
| [K1157](K1157-notices-fill-the-log.md) | Fixed | Notices fill the log on a list that has often changed |
| [K1158](K1158-paused-rank-reports-hits.md) | Open | A paused rank reports hits after a ban has succeeded |
| [K1159](K1159-late-rank-hits-after-a-ban.md) | Fixed | A late rank's match hits after a ban or an expiry |
| [K1187](K1187-busy-node-withholds-new-blocks.md) | Fixed | A node that withholds old blocks hides new ones too, after 262,144 offloads |
| [K1200](K1200-absent-node-hides-all-blocks.md) | Open | If all nodes reboot and one stays away, every earlier block misses |
| [K1201](K1201-withheld-write-hides-a-new-one.md) | Fixed | A withheld write hides the new one that was just stored |
| [K1202](K1202-late-node-hides-new-blocks.md) | Fixed | A node that returns late hides blocks that were stored after the power cut |
| [K1203](K1203-giving-up-does-not-end-withholding.md) | Fixed | `drain --gone` does not end the withholding, and `status` exits with 0 |
| [K1297](K1297-backup-of-0.10-serves-erased-blocks.md) | Fixed | A node that is restored from a backup of 0.10 serves erased blocks |
| [K1298](K1298-another-nodes-seal.md) | Fixed | A restored drive passes for a plain restart, by another node's seal |
| [K1315](K1315-whole-log-is-read-too-soon.md) | Fixed | A whole log that was read while its node saved a ban is never read again |
| [K1316](K1316-seal-of-another-member.md) | Fixed | etcd's seal could vouch for what another member had answered |
| [K1352](K1352-no-log-is-ever-whole.md) | Open | With a node that has always been away, no log is ever whole |
| [K1353](K1353-earlier-seal-vouches.md) | Fixed | An earlier seal stays in memory, and vouches for a snapshot |
| [K1355](K1355-first-start-counts-as-a-reboot.md) | Fixed | With one dead node, a roll from 0.12 with no replica connected hides all blocks |
| [K1390](K1390-ready-before-all-are-vouched-for.md) | Fixed | A replica is ready while nodes still withhold their blocks |
| [K1169](K1169-going-back-serves-expired-blocks.md) | Gone with 0.11 | Expired blocks hit again on a node that goes back to 0.11 |
| [K1174](K1174-rendered-uuid.md) | Fixed | Behind vLLM's render server, a reused `uuid` gave the earlier image's answer on every server |
| [K1175](K1175-uuid-with-several-api-processes.md) | Fixed | With two API processes, a `uuid` named the earlier image |
| [K1176](K1176-tenantless-requests-share-media.md) | Fixed | Under `require_tenant`, requests with no tenant shared their media |
| [K1177](K1177-render-drops-a-misplaced-tenant.md) | Fixed | The render endpoints dropped a misplaced tenant |
| [K1178](K1178-stored-after-erasure.md) | Fixed | A prompt that was answered before `kvpact erase` was stored after it |
| [K1179](K1179-outlasting-goes-untold.md) | Fixed | An answer did not say that its prompt outlasts its expiry |
| [K1199](K1199-blocks-end-early-beside-0.11.md) | Gone with 0.11 | Where 0.12 meets 0.11 after a reboot, blocks end early and a drain stands still |
| [K1210](K1210-log-entries-are-echoed.md) | Fixed | Every executor passes each new entry of the log on to every node |
| [K1217](K1217-overload-kills-the-executor.md) | Fixed | An executor dies of `OverflowError` after 45 s of slight overload |
| [K1218](K1218-nested-body.md) | Fixed | One request of 0.6 MB took 1.3 GB of an engine's API process |
| [K1229](K1229-recipe-file-stops-the-engine.md) | Fixed | A `recipe_file` under an unknown home stopped the engine |
| [K1247](K1247-shorter-retention-ignored.md) | Fixed | SGLang ignored a request's shorter retention |
| [K1264](K1264-uuids-cross-tenants.md) | Fixed | A program that calls vLLM itself, or a proxy with an encoder, let one tenant be answered about another's image |
| [K1268](K1268-stale-ledger-shields-erased-bytes.md) | Fixed | After a power cut, `erase` leaves a tenant's bytes in a data directory |
| [K1269](K1269-offload-confirms-a-stale-block.md) | Fixed | After a power cut, an offload confirms blocks whose bytes are gone |
| [K1280](K1280-overridden-embeddings.md) | Fixed | SGLang answered a request with overridden embeddings from the plain tokens' pages |
| [K1281](K1281-valkey-erases-a-name-with-its-line-end.md) | Fixed | On Valkey, `erase` of a name with its line's end succeeds and erases nothing |
| [K1173](K1173-gateway-answers-other-users.md) | Fixed | A default gateway tells another local user which prompts a tenant has sent |
| [K1181](K1181-dead-writers-expired-bytes-stay.md) | Fixed | A dead writer's expired bytes are never wiped, and the node wipes without end |
| [K1182](K1182-shortened-blocks-are-never-wiped.md) | Fixed | Blocks whose expiry 0.11 shortened are never wiped |
| [K1184](K1184-join-evicts-small-blocks.md) | Fixed | A join evicts small blocks, and so do scattered reloads |
| [K1185](K1185-offload-evicts-what-it-found.md) | Fixed | An offload evicts the blocks that it has just found |
| [K1188](K1188-moves-evict-declined-blocks.md) | Fixed | A move evicts blocks that the drives have declined, or the ring's next region |
| [K1190](K1190-background-work-evicts-new-blocks.md) | Fixed | A drain or a wipe takes the drive, and new blocks are evicted unwritten |
| [K1191](K1191-copying-keeps-blocks-off-the-drive.md) | Fixed | A move or a stretch of retained blocks keeps new ones off the drive |
| [K1207](K1207-courier-and-router-are-refused.md) | Fixed | With encryption keys and no secret, Valkey's courier and a router are refused |
| [K1209](K1209-retained-block-lost-at-a-reboot.md) | Fixed | A block that was reported as retained is lost at a reboot if the drives' room was full |
| [K1249](K1249-wipe-makes-a-drive-seem-hung.md) | Fixed | A wipe makes a slow drive seem hung |
| [K1250](K1250-erasure-rereads-expired-room.md) | Fixed | Each erasure reads all expired room again |
| [K1292](K1292-restart-gives-blocks-again.md) | Fixed | After a join, a restart of the old node makes the new one evict newer blocks |
| [K1295](K1295-drain-evicts-beside-an-empty-drive.md) | Fixed | A drain evicts from a node's old drive while its added drives are empty |
| [K1170](K1170-address-leads-to-another-cluster.md) | Fixed | A dead Valkey member's address leads to another cluster |
| [K1180](K1180-other-code-or-weights-share-blocks.md) | Fixed | Servers with different code or weights shared blocks |
| [K1186](K1186-returning-node-lacks-verdicts.md) | Fixed | A returning node gets only the last 1,024 verdicts that it missed |
| [K1283](K1283-one-path-two-adapters.md) | Fixed | vLLM servers whose different adapters had one name and path shared blocks |
| [K1325](K1325-write-of-a-few-tensors.md) | Open | A write of a few tensors past the engine's calls goes unseen |
| [K1326](K1326-sglang-twin-goes-untold.md) | Open | A short SGLang answer does not tell of outlasting pages that were stored after its prefetch |
| [K1327](K1327-pages-of-another-backend.md) | Fixed | SGLang stored pages that may rest on another backend's |
| [K1328](K1328-decoder-of-videos.md) | Fixed | vLLM servers that decode videos differently had one identity |
| [K1350](K1350-going-back-leaves-a-directory-marked-synced.md) | Fixed | After going back to 0.12, a data directory says for good that it is synced |
| [K1351](K1351-copy-in-place-is-not-checked.md) | Fixed | A copy of a busy node that is put back in place is not checked |
| [K1354](K1354-unequal-slices-are-dropped.md) | Open | The check of a data directory drops all blocks whose slices differ in size |
| [K1270](K1270-rival-fails-against-a-second-copy.md) | Fixed | During a join or a drain, an offload fails at once against a rival with two copies |
| [K1271](K1271-both-racers-store-during-a-move.md) | Open | At a change of the map, two racing offloads can both end as `stored` |
| [K1284](K1284-interrupted-poll-loses-completions.md) | Fixed | An `AsyncExecutor` whose poll is interrupted never lets its program end |
| [K1300](K1300-erase-fails-on-a-slow-drive.md) | Open | `erase` and `quota` never succeed on a sound drive whose syncs take 0.4 s |
| [K1160](K1160-slow-greeting-gives-many-votes.md) | Fixed | One slow greeting gives a machine with a wrong date many votes |
| [K1161](K1161-idle-replica-asks-nobody.md) | Fixed | Among over 16 nodes, an idle replica asks no other machine for the date |
| [K1162](K1162-machines-pause-together.md) | Fixed | A rank's and a node's machines that pause together serve expired blocks |
| [K1163](K1163-short-pause-is-ignored.md) | Fixed | A pause of under 1 s is ignored |
| [K1164](K1164-one-machine-decides-alone.md) | Fixed | One wrong machine decides alone while the others are silent |
| [K1165](K1165-valkey-clock-decides-alone.md) | Fixed | On Valkey, the server's clock alone decides an expiry |
| [K1166](K1166-lone-machine-reboots-behind.md) | Open | A store on one machine serves expired blocks if it reboots with its date behind |
| [K1167](K1167-copy-takes-another-expiry.md) | Fixed | A second copy takes another block's expiry |
| [K1168](K1168-old-expiry-is-late-after-reboots.md) | Fixed | An earlier expiry that 0.11 confirmed comes late on a node that has rebooted |
| [K1192](K1192-stale-note-sets-the-timer-back.md) | Fixed | A stale or unwritable note sets the timer back |
| [K1193](K1193-timer-jumps-ahead.md) | Fixed | The timer jumps ahead, and ends retained blocks |
| [K1194](K1194-date-set-back-after-any-reboot.md) | Fixed | After any reboot, a date that is set back by 5 s hides blocks for good |
| [K1195](K1195-offload-confirms-expired-block.md) | Fixed | After a pause, an offload reports expired blocks as found and retained |
| [K1196](K1196-one-date-voids-the-votes.md) | Fixed | Among over 16 nodes, one wrong date hides blocks and fails offloads |
| [K1197](K1197-restart-hides-local-blocks.md) | Fixed | Beside a wrong date, any node's restart hides local blocks |
| [K1198](K1198-one-of-two-dates-is-ahead.md) | Open | With two machines, one date that is ahead hides retained blocks |
| [K1263](K1263-old-valkey-data.md) | Open | On Valkey, a replaced write of 0.7, or a restored one of 0.10, can be served |
| [K1266](K1266-exceptions-for-dates.md) | Necessary for two machines | Promises 7 and 9 have exceptions for dates that disagree |
| [K1282](K1282-valkey-loses-a-lasting-spare.md) | Fixed | On Valkey, a write is lost when another write of its block expires |
| [K1251](K1251-old-retention-refuses-a-smaller-capacity.md) | Fixed | Retentions that are over refuse a smaller capacity |
| [K1171](K1171-bind-mount-hides-an-unmounted-drive.md) | Fixed | Behind a bind mount, an unmounted drive passes for a new one |
| [K1172](K1172-other-users-forge-slices-in-valkey.md) | Fixed | Another user of the machine reads and forges slices in Valkey |
| [K1205](K1205-another-etcd-at-a-members-address.md) | Fixed for nodes | Another etcd at one member's address mixes two stores |
| [K1345](K1345-trustee-drops-owed-verdicts.md) | Fixed | A node keeps only the last 1,024 verdicts that were left with it |
| [K1204](K1204-first-node-back-chooses-blind.md) | Fixed | The first node back chooses its share blind |
| [K1293](K1293-drain-during-a-restart-evicts.md) | Fixed | A drain during another node's restart evicts blocks that fit afterwards |
| [K1294](K1294-lower-capacity-evicts-from-drives.md) | Fixed | Lowering `--capacity` node by node evicts from drives that have not changed |
| [K1296](K1296-smaller-capacity-drops-retained-blocks.md) | Fixed | A smaller `--capacity` with an emptied drive drops the retained blocks first |
| [K1299](K1299-rejoin-with-smaller-drives-evicts.md) | Fixed | A drained node that rejoins with smaller drives takes its old share |
| [K1301](K1301-twin-gets-a-smaller-share.md) | Fixed | Replacing a large node by its twin makes the small nodes evict |
| [K1303](K1303-stalled-drive-makes-a-drain-evict.md) | Fixed | A drive that stalls during a drain makes its node's other drive evict |
| [K1360](K1360-valkey-beside-its-reader.md) | Open | On Valkey, a paused machine with a reader and a server serves expired blocks |
| [K1361](K1361-valkey-writer-behind.md) | Fixed | On Valkey, a writer whose date is behind loses its blocks for good |
| [K1362](K1362-dead-containers-count-as-machines.md) | Open | Dead nodes with addresses of their own each count as a machine |
| [K1310](K1310-witness-behind-slices.md) | Fixed | On a slow link, expiring blocks miss since the witness's answer waits behind slices |
| [K1329](K1329-another-build-of-the-engine.md) | Open | Two builds of an engine that have one version share blocks |
| [K1363](K1363-valkey-server-ahead-fails-offloads.md) | Open | One Valkey server whose date is ahead fails all expiring offloads to it |
| [K1183](K1183-erase-forgets-a-node.md) | Fixed | `erase` forgets a node after 16 changes of a list, or a restore of etcd |
| [K1206](K1206-moved-node-misses.md) | Fixed | A moved node's blocks miss without etcd before an upgrade, and as etcd returns |
| [K1265](K1265-emptied-etcd-forgets-all-nodes.md) | Open | If etcd is emptied and a new node starts first, `erase` succeeds for that node alone |
| [K1267](K1267-three-losses-for-safety.md) | Open | A lent node, a lost note of the clock and one damaged file each cost sound blocks |
| [K1302](K1302-erase-passes-over-a-drive.md) | Fixed | `erase` succeeds, and says nothing of a drive that was left out |
| [K1346](K1346-sglang-forgets-pages.md) | Open | SGLang's adapter forgets what it knew of a page after 65,536 others |
| [K1347](K1347-node-forgets-an-identitys-model.md) | Open | `retire --model` passes over an identity that 1,024 others have followed |
| [K1320](K1320-move-evicts-from-crowded-drives.md) | Open | A move can still evict a few blocks where drives are small and full |
| [K1311](K1311-plain-offload-fails-for-the-date.md) | Open | An offload with no expiry fails as `clock` if it finds an expiring write that is not confirmed |
| [K1334](K1334-neighbour-expires-during-a-reload.md) | Fixed | A reload misses a lasting block if its neighbour expires during the call |
| [K1330](K1330-greeted-nodes-show-no-share.md) | Open | A rank that is short of descriptors shows no share for the nodes whose logs it seeks |
| [K1331](K1331-slow-after-a-shortage.md) | Open | A node is taken for slow when a shortage of cores ends |
| [K1333](K1333-new-writes-of-a-retired-generation.md) | Open | A restored node stores and serves new blocks of a retired generation |
| [K1335](K1335-parts-of-a-quota-in-a-large-store.md) | Open | In a large store in racks, nodes keep more than their parts of a quota of pairs |
| [K1336](K1336-long-transfers-on-a-slow-node.md) | Open | Transfers on a slow node take longer than its queue explains |
| [K1332](K1332-dropped-record-shortens-the-wait.md) | Fixed | A node is declared dead early after etcd has dropped all records |
| [K1370](K1370-drain-leaves-rewritten-blocks.md) | Fixed | A drain succeeds, and leaves the blocks that its drive is rewriting |
| [K1371](K1371-blocks-miss-while-rewritten.md) | Open | Blocks miss while a move has their part of a drive rewritten |
| [K1372](K1372-notes-of-departures-evict.md) | Fixed | A join evicts from a full drive that gets no new blocks |
| [K1375](K1375-held-output-in-reused-memory.md) | Fixed | A held output's log-probabilities are overwritten, and the server stops |
| [K1376](K1376-long-step-blames-the-store.md) | Fixed | After a long step, an answer says that the store has not told of its expiry |
| [K1377](K1377-request-dated-by-the-scheduler.md) | Open | A request that reaches the scheduler after an erasure stores its prompt, though it came before |
| [K1378](K1378-held-output-reaches-another-request.md) | Fixed | A held output reaches a later request that has the same id |
| [K1380](K1380-new-etcd-behind-a-name-is-refused.md) | Fixed | Nodes refuse a new etcd behind a name with a silent address |
| [K1381](K1381-nodes-stay-with-a-strange-etcd.md) | Open | Nodes that have followed a strange etcd never return to their own |
| [K1382](K1382-erase-passes-over-an-only-drive.md) | Open | `erase` passes over a listed node's only drive, if that is left out |
| [K1383](K1383-replaced-drive-is-taken-for-unmounted.md) | Open | A new drive behind a bind mount can be taken for one that is not mounted |
