/* One placed block, served with no lease while its range changes owner. It follows
 * membership/storemap.py and membership/fence.py.
 *
 * There are two addresses. Machines 0 and 2 may both answer at the first, and machine 1 at the
 * second. Maps are numbered as they are made, and a restore of etcd makes them a tree. A machine
 * may go on with its last map for ever, and an executor may hold any map. A key names any map.
 * It may restart with its blocks and that map, or empty with any map that has had it.
 * Staging and agreement are in store.pml, so here a write is one step.
 *
 * Checked: a reload never gets a write older than the last that was stored under its key.
 */
#define MACHINES 3
#define ADDRESS(machine) ((machine) % 2)

typedef Map {
  byte version;
  byte ancestors;  /* a set of maps, with this one. It stands for the stamps */
  bit owner;       /* an address */
  byte since;      /* the map that gave the range to that owner */
  byte seat;       /* the machine that is registered at the first address */
  byte tenure[2]   /* of each address; named after the map that drew it */
};

Map map[MAPS];
byte made = 1, current;
byte held[MACHINES];           /* the last map that each machine served by */
byte blocks[MACHINES * MAPS];  /* the write that a machine has under each salt, or 0 */
byte stored[MAPS];             /* the last write under each key */
byte writes;

#define DESCENDS(later, earlier) (map[later].ancestors >> (earlier) & 1)
#define BLOCK(machine) blocks[(machine) * MAPS + map[held[machine]].since]
#define SEATED(machine) ((machine) == 1 || map[current].seat == (machine))

#ifdef VERSION_WITHOUT_STAMP
#define KNOWS(view, key) (map[key].version <= map[view].version)
#else
#define KNOWS(view, key) DESCENDS(view, key)
#endif

#ifdef MOVED_RANGE_IS_ASKED
#define UNMOVED(view, key) true
#else
#define UNMOVED(view, key) (map[map[view].since].version <= map[key].version)
#endif

#ifdef TENURE_UNCHECKED
#define IS_MEANT(machine, view) true
#else
#define IS_MEANT(machine, view) \
  (map[held[machine]].tenure[ADDRESS(machine)] == map[view].tenure[ADDRESS(machine)])
#endif

#ifdef LOST_MAP_KEEPS_TENURE
#define MAY_ADOPT(machine) SEATED(machine)
#else
#define MAY_ADOPT(machine) \
  (SEATED(machine) && (DESCENDS(current, held[machine]) || renewed[machine] == TENURE(machine)))
#endif
#define TENURE(machine) map[current].tenure[ADDRESS(machine)]

bit has_served[MACHINES];
byte renewed[MACHINES] = MAPS;  /* the tenure that a machine has drawn and not yet served in */

#ifdef NOTE_OF_ANOTHER_MACHINE
#define IS_OWN_NOTE(machine, note) true
#else
#define IS_OWN_NOTE(machine, note) ((machine) == 1 || map[note].seat == (machine))
#endif

inline next_map() {
  map[made].version = map[current].version + 1;
  map[made].ancestors = map[current].ancestors | 1 << made;
  map[made].owner = map[current].owner;
  map[made].since = map[current].since;
  map[made].seat = map[current].seat;
  map[made].tenure[0] = map[current].tenure[0];
  map[made].tenure[1] = map[current].tenure[1];
  current = made; made++
}

inline pick(number) {
  number = 0;
  do :: number < made - 1 -> number++ :: break od
}

proctype editor() {
end:
  do
  /* The range moves, by word or by eviction. Nobody waits for the old owner. */
  :: d_step { made < MAPS ->
       next_map(); map[current].owner = !map[current].owner; map[current].since = current }
  /* etcd is restored. */
  :: atomic { made > 1 -> pick(current) }
  od
}

proctype node(byte me) {
  byte view, key;
end:
  do
  /* A new tenure: it takes the address over, or its last map was lost. */
  :: d_step { made < MAPS && !MAY_ADOPT(me) ->
       next_map();
       map[current].tenure[ADDRESS(me)] = current; renewed[me] = current;
       if :: me != 1 -> map[current].seat = me :: else fi;
#ifndef NEW_TENURE_KEEPS_KEYS
       if :: map[current].owner == ADDRESS(me) -> map[current].since = current :: else fi
#endif
     }
  :: d_step { MAY_ADOPT(me) -> held[me] = current; has_served[me] = 1; renewed[me] = MAPS }
  /* Restart without etcd, by a note that may be out of date. With the last note and the blocks,
   * nothing here would change. */
  :: atomic {
       pick(view);
       if
       :: IS_OWN_NOTE(me, view) ->
          held[me] = view; has_served[me] = 1; renewed[me] = MAPS;
#ifndef OLD_NOTE_KEEPS_BLOCKS
          for (key : 0 .. MAPS - 1) { blocks[me * MAPS + key] = 0 }
#endif
       :: else
       fi;
       view = 0; key = 0 }
  /* Evict. */
  :: d_step { has_served[me] && BLOCK(me) -> BLOCK(me) = 0 }
  /* An executor with the map `view` sends a key here. */
  :: atomic { has_served[me] && map[held[me]].owner == ADDRESS(me) ->
       pick(view); pick(key);
       if
       :: map[view].owner == ADDRESS(me) && KNOWS(view, key) && UNMOVED(view, key) &&
          IS_MEANT(me, view) ->
          assert(!BLOCK(me) || BLOCK(me) >= stored[key]);
          if :: !BLOCK(me) && writes < WRITES -> writes++; BLOCK(me) = writes; stored[key] = writes
             :: else
          fi
       :: else
       fi;
       view = 0; key = 0 }
  od
}

init {
  atomic { map[0].ancestors = 1; run editor(); run node(0); run node(1); run node(2) }
}
