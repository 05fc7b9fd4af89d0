/* The proof of one replica of three across reboots, with a witness that a shutdown saves on the
 * disk. Its two peers and the control group are intact, and store the last generation that they
 * have accepted. The disk can be restored to its snapshot at any reboot. An operator attests a
 * current disk only while the process of each peer that has not accepted its boot has ended. With
 * a peer as the arbiter, the expiry of the saved witness has the same effect.
 *
 * ARBITER is a peer, 0 or 1, or CONTROL. A generation is a boot count and a unique number. */

#define CONTROL 2
#define MAX_BOOT_COUNT 4
#define MAX_WRITE_COUNT 2

typedef Disk {
  byte boot_count;
  byte boot_id;
  /* The last acknowledged write that it holds. */
  byte position;
  bit has_saved_witness;
  /* The peer's process is that of the time of the saved witness. */
  bit has_peer_process[2]
}

Disk disk;
Disk snapshot;
byte last_boot_id;
byte last_position;

byte known_boot_count[3];
byte known_boot_id[3];
byte peer_position[2];

bit is_running = 1;
bit has_witness = 1;
bit is_fresh = 1;
bit has_saved_proof;
bit is_attested;
/* Who has accepted the running process. */
bit has_accepted[3];

inline copy_disk(target, source) {
  target.boot_count = source.boot_count;
  target.boot_id = source.boot_id;
  target.position = source.position;
  target.has_saved_witness = source.has_saved_witness;
  target.has_peer_process[0] = source.has_peer_process[0];
  target.has_peer_process[1] = source.has_peer_process[1]
}

inline boot_process() {
  d_step {
    !is_running && last_boot_id < MAX_BOOT_COUNT;
    is_running = 1;
    if
    :: !has_witness ->
      is_fresh = 0;
      is_attested = 0;
      last_boot_id++;
      disk.boot_count++;
      disk.boot_id = last_boot_id;
      has_saved_proof = disk.has_saved_witness
    :: else
    fi;
#ifndef BUG_SAVED_WITNESS_OUTLASTS_A_BOOT
    disk.has_saved_witness = 0;
#endif
    has_witness = 1
  }
}

inline stop_process() {
  d_step {
    is_running;
    is_running = 0;
    has_saved_proof = 0;
    has_accepted[0] = 0;
    has_accepted[1] = 0;
    has_accepted[CONTROL] = 0
  }
}

inline save_witness() {
  d_step {
    !is_running && has_witness && is_fresh && !is_attested;
#ifndef BUG_SAVING_KEEPS_THE_WITNESS
    has_witness = 0;
#endif
    disk.has_saved_witness = 1;
    disk.has_peer_process[0] = 1;
    disk.has_peer_process[1] = 1
  }
}

#define is_superseded(party) \
  (disk.boot_id != known_boot_id[party] && disk.boot_count <= known_boot_count[party])

inline accept_process(party) {
  d_step {
    is_running && !is_superseded(party);
    known_boot_count[party] = disk.boot_count;
    known_boot_id[party] = disk.boot_id;
    has_accepted[party] = 1
  }
}

inline end_absent_process(peer) {
  disk.has_peer_process[peer] = disk.has_peer_process[peer] && has_accepted[peer];
  snapshot.has_peer_process[peer] = snapshot.has_peer_process[peer] && has_accepted[peer]
}

inline attest_disk() {
  d_step {
    is_running && !is_fresh && disk.position == last_position;
    end_absent_process(0);
    end_absent_process(1);
    is_attested = 1;
    is_fresh = 1
  }
}

#ifdef BUG_SAVED_WITNESS_TRUSTS_A_RESTARTED_PEER
#define has_confirmed(peer) has_accepted[peer]
#else
#define has_confirmed(peer) (has_accepted[peer] && disk.has_peer_process[peer])
#endif

#ifdef BUG_SAVED_WITNESS_HAS_TWO_ARBITERS
#define is_confirmed (has_confirmed(0) || has_confirmed(1))
#elif defined(BUG_SAVED_WITNESS_NEEDS_NO_PEER)
#define is_confirmed has_accepted[ARBITER]
#elif ARBITER == CONTROL
#define is_confirmed (has_accepted[CONTROL] && (has_confirmed(0) || has_confirmed(1)))
#else
#define is_confirmed has_confirmed(ARBITER)
#endif

/* Invariant: a majority of the replica and one peer has every acknowledged write. */
inline commit_with(peer) {
  d_step {
    is_running && is_fresh && has_accepted[peer];
    assert(disk.position == last_position || peer_position[peer] == last_position);
    last_position = last_position + (last_position < MAX_WRITE_COUNT);
    disk.position = last_position;
    peer_position[peer] = last_position
  }
}

active proctype node() {
  do
  :: boot_process()
  :: stop_process()
  :: save_witness()
  :: attest_disk()
  :: d_step { copy_disk(snapshot, disk) }
  :: d_step { !is_running; has_witness = 0 }
  :: d_step { !is_running; has_witness = 0; copy_disk(disk, snapshot) }
  :: accept_process(0)
  :: accept_process(1)
  :: accept_process(CONTROL)
  :: d_step { has_saved_proof && is_confirmed; is_fresh = 1 }
  :: d_step { has_accepted[0] && has_accepted[1]; is_fresh = 1; disk.position = last_position }
  :: commit_with(0)
  :: commit_with(1)
  od
}
